//! Seeded histories in which authors take turns to overwrite paths of uneven popularity.

use std::{collections::HashMap, path::PathBuf};

use anyhow::{Result, ensure};
use gannet::{
    Author, Change, Device, DeviceSecret, FileData, GenesisOptions, RepositoryConfig, TreePath,
    VersionRef,
};
use gannet_core::{MemoryHistory, RepositoryId, Role, VerifiedSegment, Write};
use rand::{Rng, RngExt, SeedableRng, distr::weighted::WeightedIndex, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

#[derive(clap::Args)]
pub struct Shape {
    directory: PathBuf,
    /// Changes operations per repository
    #[arg(long, default_value_t = 300_000)]
    operations: usize,
    #[arg(long, default_value_t = 1)]
    repositories: usize,
    #[arg(long, default_value_t = 100_000)]
    paths: usize,
    /// The Zipf exponent of the paths' popularity; 0 is uniform
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    #[arg(long, default_value_t = 50)]
    authors: usize,
    /// The mean number of consecutive operations by one author, which share a signature
    #[arg(long, default_value_t = 30)]
    run_length: usize,
    /// Random inline bytes per operation
    #[arg(long, default_value_t = 40)]
    content_bytes: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Generator<'a> {
    shape: &'a Shape,
    rng: ChaCha8Rng,
    history: MemoryHistory,
    segments: Vec<VerifiedSegment>,
}

pub fn generate_homes(shape: &Shape) -> Result<()> {
    ensure!(
        shape.authors.min(shape.run_length) > 0,
        "authors and run-length must be positive"
    );
    let mut rng = ChaCha8Rng::seed_from_u64(shape.seed);
    let secrets: Vec<_> = (0..=shape.authors)
        .map(|_| DeviceSecret::generate(&mut rng))
        .collect();
    let source = Device::open_with_secret(shape.directory.join("source"), secrets[0].clone())?;
    Device::open_with_secret(
        shape.directory.join("client"),
        secrets[shape.authors].clone(),
    )?;
    for index in 0..shape.repositories {
        let mut generator = Generator {
            shape,
            rng: ChaCha8Rng::from_rng(&mut rng),
            history: MemoryHistory::default(),
            segments: Vec::new(),
        };
        let name = format!("survey-{index}");
        let id = generator.generate_repository(&secrets, &name)?;
        let repository = source.join_repository(
            id,
            RepositoryConfig {
                name,
                ..RepositoryConfig::default()
            },
        )?;
        let segments = generator.segments;
        source.as_local().get_store()?.load([Write::Append {
            repository: id,
            segments,
        }])?;
        repository.get_tree()?;
        println!("{id}");
    }
    Ok(())
}

impl Generator<'_> {
    fn generate_repository(
        &mut self,
        secrets: &[DeviceSecret],
        name: &str,
    ) -> Result<RepositoryId> {
        let options = GenesisOptions {
            name: name.into(),
            ..GenesisOptions::default()
        };
        let (mut creator, segments) =
            Author::create_repository(secrets[0].clone(), &options, &mut self.rng)?;
        let id = creator.get_repository();
        self.append_segments(id, segments)?;
        let mut transaction = creator.begin(&self.history, &mut self.rng)?;
        for (index, secret) in secrets.iter().enumerate().skip(1) {
            transaction.add_member(
                &secret.get_public_key(),
                Role::Writer,
                &format!("author {index}"),
            )?;
        }
        let segments = transaction.finish()?;
        self.append_segments(id, segments)?;
        let others = secrets[1..self.shape.authors]
            .iter()
            .map(|secret| Author::new(secret.clone(), id));
        self.generate_changes(&mut [creator].into_iter().chain(others).collect::<Vec<_>>())?;
        Ok(id)
    }

    fn generate_changes(&mut self, authors: &mut [Author]) -> Result<()> {
        let (shape, id) = (self.shape, authors[0].get_repository());
        let mut rng = ChaCha8Rng::from_rng(&mut self.rng);
        let mut path_indexes: Vec<_> = (0..shape.paths).collect();
        path_indexes.shuffle(&mut rng);
        let popularity =
            WeightedIndex::new((1..=shape.paths).map(|rank| (rank as f64).powf(-shape.skew)))?;
        let mut versions = HashMap::<usize, VersionRef>::new();
        let (mut time_s, mut remaining_count) = (1_800_000_000, shape.operations);
        while remaining_count > 0 {
            let spread = shape.run_length / 3;
            let run_length = rng
                .random_range(shape.run_length - spread..=shape.run_length + spread)
                .min(remaining_count);
            remaining_count -= run_length;
            let author = &mut authors[rng.random_range(0..shape.authors)];
            let mut transaction = author.begin(&self.history, &mut self.rng)?;
            for _ in 0..run_length {
                let index = path_indexes[rng.sample(&popularity)];
                let mut content = vec![0; shape.content_bytes];
                rng.fill_bytes(&mut content);
                time_s += rng.random_range(1..=60);
                let (site, transect) = (index / 1000, index / 50 % 20);
                let change = Change {
                    path: TreePath::new(format!(
                        "surveys/2027/site-{site:04}/transect-{transect:02}/obs-{index:06}.json"
                    ))?,
                    file: Some(FileData::new_inline(content, time_s * 1_000_000_000)),
                    supersedes: versions.get(&index).into_iter().copied().collect(),
                };
                versions.insert(
                    index,
                    transaction.commit_changes(vec![change], "", time_s)?[0].version,
                );
            }
            let segments = transaction.finish()?;
            self.append_segments(id, segments)?;
        }
        Ok(())
    }

    fn append_segments(&mut self, id: RepositoryId, segments: Vec<VerifiedSegment>) -> Result<()> {
        self.segments.extend(segments.iter().cloned());
        self.history
            .append(id, segments)?
            .rejection
            .map_or(Ok(()), |error| Err(error.into()))
    }
}

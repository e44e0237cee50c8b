//! Keeps files in Automerge documents, one per repository. `libraries.py` describes the commands.
//!
//! A document maps each path to its bytes, or for a CSV file to a list of its rows. The sync
//! messages of all documents share one plain TCP connection, and each side remembers the shared heads.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    path::Path,
    sync::{Arc, Mutex},
};

use automerge::{
    Automerge, ChangeHash, ObjId, ObjType, PatchAction, ROOT, ReadDoc, Value,
    sync::{Message, State, SyncDoc},
    transaction::{Transactable, Transaction},
};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

struct Repository {
    document: Automerge,
    state: State,
    storage: File,
}

impl Repository {
    fn commit_changes(&mut self, mut input: &[u8], is_separate: bool) -> Result<()> {
        let mut transaction = self.document.transaction();
        while !input.is_empty() {
            let path_length = read_u32(&mut input)? as usize;
            let content_length = usize::try_from(read_u32(&mut input)? as i32).ok();
            let mut take_bytes = |length| input.split_off(..length).ok_or("truncated change");
            let path = str::from_utf8(take_bytes(path_length)?)?;
            match content_length {
                // Rows make edits smaller, but a long history of small files many times slower to load.
                Some(length) if path.ends_with(".csv") && !is_separate => {
                    put_rows(&mut transaction, path, take_bytes(length)?)?
                }
                Some(length) => transaction.put(ROOT, path, take_bytes(length)?.to_vec())?,
                None => transaction.delete(ROOT, path)?,
            }
            if is_separate {
                transaction.commit();
                transaction = self.document.transaction();
            }
        }
        transaction.commit();
        Ok(())
    }

    /// Appends the changes after `old_heads` to the storage file, without a flush.
    fn save_changes(&mut self, old_heads: &[ChangeHash]) -> Result<()> {
        if old_heads.is_empty() {
            self.storage.write_all(&self.document.save_nocompress())?;
        } else if old_heads != self.document.get_heads() {
            let changes = self.document.save_after(old_heads);
            self.storage.write_all(&changes)?;
        }
        Ok(())
    }

    /// Writes and deletes the files that have changed after `old_heads`.
    fn write_files(&self, old_heads: &[ChangeHash], directory: &Path) -> Result<()> {
        if old_heads == self.document.get_heads() {
            return Ok(());
        }
        let mut paths = BTreeSet::new();
        for patch in self.document.diff(old_heads, &self.document.get_heads()) {
            match (patch.path.first(), patch.action) {
                (Some((_, key)), _) => paths.insert(key.to_string()),
                (_, PatchAction::PutMap { key, .. } | PatchAction::DeleteMap { key }) => {
                    paths.insert(key)
                }
                (_, action) => return Err(format!("unexpected patch {action:?}").into()),
            };
        }
        for path in paths {
            let file = directory.join(&path);
            let content = match self.document.get(ROOT, &path)? {
                Some((Value::Object(_), table)) => read_rows(&self.document, &table).concat(),
                Some((value, _)) => value.as_bytes().ok_or("expected bytes")?.to_vec(),
                None => {
                    fs::remove_file(file)?;
                    continue;
                }
            };
            if fs::write(&file, &content).is_err() {
                fs::create_dir_all(file.parent().ok_or("expected a parent directory")?)?;
                fs::write(&file, &content)?;
            }
        }
        Ok(())
    }
}

fn read_rows(document: &impl ReadDoc, table: &ObjId) -> Vec<Vec<u8>> {
    let values = document.values(table);
    Vec::from_iter(values.filter_map(|(value, _)| value.into_bytes().ok()))
}

/// Stores `content`. Rows of a table can be changed and appended, which is all that the cases do.
fn put_rows(transaction: &mut Transaction, path: &str, content: &[u8]) -> Result<()> {
    let table = match transaction.get(ROOT, path)? {
        Some((Value::Object(_), table)) => table,
        _ => transaction.put_object(ROOT, path, ObjType::List)?,
    };
    let old_rows = read_rows(transaction, &table);
    for (index, row) in content.split_inclusive(|&byte| byte == b'\n').enumerate() {
        match old_rows.get(index) {
            Some(old_row) if old_row == row => {}
            Some(_) => transaction.put(&table, index, row.to_vec())?,
            None => transaction.insert(&table, index, row.to_vec())?,
        }
    }
    Ok(())
}

fn read_u32(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}

/// Sends one frame per repository, which is empty if it has no message.
fn send_messages(mut stream: &TcpStream, repositories: &mut [Repository]) -> Result<()> {
    let mut frames = Vec::new();
    for repository in repositories {
        let message = (repository.document).generate_sync_message(&mut repository.state);
        let payload = message.map(Message::encode).unwrap_or_default();
        frames.extend(u32::try_from(payload.len())?.to_le_bytes());
        frames.extend(payload);
    }
    Ok(stream.write_all(&frames)?)
}

fn receive_messages(input: &mut impl Read, repositories: &mut [Repository]) -> Result<()> {
    for repository in repositories {
        let mut payload = vec![0; read_u32(input)? as usize];
        input.read_exact(&mut payload)?;
        if !payload.is_empty() {
            let old_heads = repository.document.get_heads();
            let message = Message::decode(&payload)?;
            (repository.document).receive_sync_message(&mut repository.state, message)?;
            repository.save_changes(&old_heads)?;
        }
    }
    Ok(())
}

/// Keeps only the part of each sync state that outlives a connection.
fn reset_states(repositories: &mut [Repository]) -> Result<()> {
    for repository in repositories {
        repository.state = State::decode(&repository.state.encode())?;
    }
    Ok(())
}

fn serve_connection(stream: &TcpStream, shared: &Mutex<Vec<Repository>>) -> Result<()> {
    stream.set_nodelay(true)?;
    let mut input = BufReader::new(stream);
    reset_states(&mut shared.lock().expect("no thread panics"))?;
    while stream.peek(&mut [0])? > 0 {
        let repositories = &mut shared.lock().expect("no thread panics");
        receive_messages(&mut input, repositories)?;
        send_messages(stream, repositories)?;
    }
    Ok(())
}

fn sync_repositories(
    address: &str,
    repositories: &mut [Repository],
    directory: Option<&&str>,
) -> Result<()> {
    let stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    let mut input = BufReader::new(&stream);
    let old_heads = Vec::from_iter(repositories.iter().map(|item| item.document.get_heads()));
    reset_states(repositories)?;
    while (repositories.iter())
        .any(|item| item.state.their_heads != Some(item.document.get_heads()))
    {
        send_messages(&stream, repositories)?;
        receive_messages(&mut input, repositories)?;
    }
    if let Some(directory) = directory {
        for (index, repository) in repositories.iter().enumerate() {
            let directory = Path::new(directory).join(index.to_string());
            repository.write_files(&old_heads[index], &directory)?;
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [storage_directory, _role, repository_count] = &arguments[..] else {
        return Err(format!("expected 3 arguments, got {arguments:?}").into());
    };
    fs::create_dir_all(storage_directory)?;
    let repositories = (0..repository_count.parse()?).map(|index: usize| {
        Ok(Repository {
            document: Automerge::new(),
            state: State::new(),
            storage: File::create(Path::new(storage_directory).join(index.to_string()))?,
        })
    });
    let shared = Arc::new(Mutex::new(repositories.collect::<Result<Vec<_>>>()?));
    for line in io::stdin().lines() {
        let line = line?;
        let repositories = &mut shared.lock().expect("no thread panics");
        match Vec::from_iter(line.split('\t'))[..] {
            ["commit", index, path, mode] => {
                let repository = &mut repositories[index.parse::<usize>()?];
                repository.commit_changes(&fs::read(path)?, mode == "separate")?;
            }
            ["listen", port] => {
                let (listener, shared) = (
                    TcpListener::bind(format!("0.0.0.0:{port}"))?,
                    shared.clone(),
                );
                std::thread::spawn(move || {
                    for stream in listener.incoming().flatten() {
                        if let Err(error) = serve_connection(&stream, &shared) {
                            eprintln!("the connection failed: {error}");
                        }
                    }
                });
            }
            ["sync", host, port, ref directory @ ..] => {
                sync_repositories(&format!("{host}:{port}"), repositories, directory.first())?;
            }
            ["export", index, directory] => {
                repositories[index.parse::<usize>()?].write_files(&[], Path::new(directory))?;
            }
            _ => return Err(format!("unknown command {line:?}").into()),
        }
        println!("done");
    }
    Ok(())
}

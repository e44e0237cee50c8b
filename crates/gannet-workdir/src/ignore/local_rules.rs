//! The format of `.gannetignore.local`: the user's own rules, and sections with received versions of
//! `.gannetignore` that were not checked out. Nothing here does I/O.

use std::{collections::HashSet, fmt};

use gannet_content::Digest;

const BEGIN_PREFIX: &str = "# BEGIN received rules";
const END_LINE: &str = "# END received rules";
const NEGATION_PREFIX: &str = "# Overrides: ";
const EXPLANATION: &str =
    "# Another device wrote these rules. They stay here while they alone ignore a file.";

/// The content of one `.gannetignore.local`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct LocalRules {
    /// The lines outside of all sections.
    pub own_lines: Vec<String>,
    pub sections: Vec<Section>,
}

/// One received version of an ignore file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Section {
    /// `None` if no later version supersedes it.
    pub source: Option<SectionSource>,
    rules: Vec<String>,
    /// The negations that `.gannetignore` had when the version was received.
    known_negations: Vec<String>,
}

/// Identifies the update that a [`Section`] came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SectionSource {
    /// The result of [`compute_target_id`] for the file that it was to replace.
    pub target_id: Digest,
    /// The Lamport depth of the received version.
    pub depth: u64,
    /// The digest of its content.
    pub digest: Digest,
}

/// Identifies the ignore file `path` with the content `digest`. A copy in another directory, or an edit, has another id.
pub(super) fn compute_target_id(path: &str, digest: Option<&Digest>) -> Digest {
    blake3::keyed_hash(digest.unwrap_or(&Digest::default()), path.as_bytes()).into()
}

impl LocalRules {
    /// Accepts any `text`. A section without its last line ends at the next one.
    pub fn parse(text: &str) -> Self {
        let (mut rules, mut is_in_section) = (Self::default(), false);
        for line in text.lines() {
            if let Some(fields) = line.strip_prefix(BEGIN_PREFIX) {
                is_in_section = true;
                rules.sections.push(Section {
                    source: SectionSource::parse(fields),
                    ..Section::default()
                });
                continue;
            }
            match rules.sections.last_mut().filter(|_| is_in_section) {
                None => rules.own_lines.push(line.to_owned()),
                Some(_) if line.trim_end() == END_LINE => is_in_section = false,
                Some(section) => match line.strip_prefix(NEGATION_PREFIX) {
                    Some(negation) => section.known_negations.push(negation.to_owned()),
                    None => section.rules.extend(list_rules(line)),
                },
            }
        }
        rules
    }

    /// Adds `section`, unless one has the same source or is equal.
    pub fn add_section(&mut self, section: Section) {
        let is_known = |other: &Section| {
            *other == section || other.source.is_some() && other.source == section.source
        };
        if !self.sections.iter().any(is_known) {
            self.sections.push(section);
        }
    }
}

impl fmt::Display for LocalRules {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.own_lines.iter()).try_for_each(|line| writeln!(formatter, "{line}"))?;
        for section in &self.sections {
            write!(formatter, "{BEGIN_PREFIX}")?;
            if let Some(source) = &section.source {
                let [target_id, digest] = [source.target_id, source.digest].map(blake3::Hash::from);
                write!(formatter, " {target_id} {} {digest}", source.depth)?;
            }
            writeln!(formatter, "\n{EXPLANATION}")?;
            for negation in &section.known_negations {
                writeln!(formatter, "{NEGATION_PREFIX}{negation}")?;
            }
            (section.rules.iter()).try_for_each(|rule| writeln!(formatter, "{rule}"))?;
            writeln!(formatter, "{END_LINE}")?;
        }
        Ok(())
    }
}

impl Section {
    /// `installed_text` is the ignore file that `received_text` was to replace.
    pub fn new(source: Option<SectionSource>, received_text: &str, installed_text: &str) -> Self {
        Self {
            source,
            rules: list_rules(received_text).collect(),
            known_negations: list_negations(installed_text).map(str::to_owned).collect(),
        }
    }

    /// Returns the received rules, followed by each negation that `installed_text` has gained since.
    pub fn list_effective_rules<'a>(
        &'a self,
        installed_text: &'a str,
    ) -> impl Iterator<Item = &'a str> {
        let known = HashSet::<_>::from_iter(self.known_negations.iter().map(String::as_str));
        let negations = list_negations(installed_text).filter(move |line| !known.contains(line));
        self.rules.iter().map(String::as_str).chain(negations)
    }
}

impl SectionSource {
    fn parse(fields: &str) -> Option<Self> {
        let parse_digest = |hex| Some(blake3::Hash::from_hex(hex).ok()?.into());
        let mut fields = fields.split_whitespace();
        Some(Self {
            target_id: parse_digest(fields.next()?)?,
            depth: fields.next()?.parse().ok()?,
            digest: parse_digest(fields.next()?)?,
        })
    }
}

/// Leaves out comments, so that received text cannot end its section.
fn list_rules(text: &str) -> impl Iterator<Item = String> {
    (text.lines())
        .filter(|line| !line.is_empty() && !line.starts_with('#'))
        .map(str::to_owned)
}

fn list_negations(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| line.starts_with('!'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sections_and_own_lines_survive_a_rewrite_with_other_line_endings() {
        let source = SectionSource {
            target_id: compute_target_id("site/.gannetignore", None),
            depth: 7,
            digest: [9; 32],
        };
        let mut rules = LocalRules::parse("# mine\n*.bak\n");
        let received_text = format!("*.secret\n{END_LINE}\n!*.bak\n");
        for _ in 0..2 {
            rules.add_section(Section::new(Some(source), &received_text, "!old.secret\n"));
            rules.add_section(Section::new(None, "raw/", ""));
        }
        let parsed = LocalRules::parse(&rules.to_string().replace('\n', "\r\n"));
        assert_eq!((&parsed, parsed.sections.len()), (&rules, 2));
        assert_eq!(parsed.own_lines, ["# mine", "*.bak"]);
        assert_eq!(
            Vec::from_iter(parsed.sections[0].list_effective_rules("!old.secret\n!new.secret\n")),
            ["*.secret", "!*.bak", "!new.secret"]
        );
    }
}

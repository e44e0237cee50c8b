//! The *text form* of a workbook: its inflated streams, with shared-string indexes that do not depend on their numbering.
//!
//! One new string renumbers all later ones, which changes tokens in nearly every row. The text form
//! predicts the tokens from the text, as zlib's default level chooses them, and lists only the exceptions.
//! Every constant and rule here is part of the stored format.

use std::{collections::HashMap, io::Write};

use memchr::memmem;

use super::{
    super::matcher::count_common_prefix,
    bits::BitReader,
    tokens::{Block, END_TOKEN, MATCH_FLAG, TokenWriter, map_blocks},
};

/// What precedes the index of a shared string in a worksheet.
const INDEX_PREFIX: &[u8] = b"t=\"s\"><v>";
const MIN_MATCH_BYTES: usize = 3;
const MAX_MATCH_BYTES: usize = 258;
const WINDOW_BYTES: usize = 1 << 15;
const MAX_DISTANCE: usize = WINDOW_BYTES - 262;
/// The largest distance of a match of [`MIN_MATCH_BYTES`].
const MAX_SHORT_MATCH_DISTANCE: usize = 4096;
/// The positions that a search compares. It compares a quarter if it must exceed [`GOOD_MATCH_BYTES`] or more.
const MAX_CANDIDATE_COUNT: usize = 128;
const GOOD_MATCH_BYTES: usize = 8;
/// A shorter match gives way to a longer one at the next position.
const FINAL_MATCH_BYTES: usize = 16;
/// A search ends at a match of this length.
const SUFFICIENT_MATCH_BYTES: usize = 128;

/// A match, or with distance 0 one literal.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Token {
    length: usize,
    distance: usize,
}

const LITERAL: Token = Token {
    length: 1,
    distance: 0,
};

struct Predictor<'a> {
    text: &'a [u8],
    /// The offset in `text` of the next token.
    position: usize,
    /// For each hash of three bytes, the last position below `indexed_length` that has it, or 0.
    last_positions: Vec<u32>,
    /// For each position in the window, the previous one with the same hash, or 0.
    previous_positions: Vec<u32>,
    indexed_length: usize,
    /// The position and the result of the last search beyond `position`.
    lookahead: Option<(usize, Token)>,
}

/// Returns the text form of the token form `tokens`, unless it exceeds `limit` bytes or has no shared strings.
pub fn encode_text(tokens: &[u8], limit: usize) -> Option<Vec<u8>> {
    let text = inflate_tokens(tokens, limit)?;
    let relative_text = make_indexes_relative(&text)?;
    let mut predictor = Predictor::new(&text);
    let corrections = map_blocks(tokens, |block, output| {
        let input = match block {
            Block::Stored(bytes) => return predictor.take_bytes(bytes.len()).map(drop),
            Block::Compressed(input) => input,
        };
        let mut predicted_count = 0u32;
        visit_tokens(input, |token, _| {
            predicted_count += 1;
            if token != predictor.predict_token() {
                output.extend((std::mem::take(&mut predicted_count) - 1).to_le_bytes());
                token.write(0, &mut TokenWriter::new(output));
            }
            predictor.take_bytes(token.length).map(drop)
        })?;
        output.extend(predicted_count.to_le_bytes());
        output.push(END_TOKEN);
        Some(())
    })?;
    let length = u32::try_from(corrections.len()).ok()?.to_le_bytes();
    Some([&length[..], &corrections, &relative_text].concat()).filter(|form| form.len() <= limit)
}

/// Returns the token form of the text form `form`, unless that is invalid or exceeds `limit` bytes.
pub fn decode_text(form: &[u8], limit: usize) -> Option<Vec<u8>> {
    let (length, rest) = form.split_first_chunk()?;
    let (corrections, relative_text) =
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let text = make_indexes_absolute(relative_text)?;
    let mut predictor = Predictor::new(&text);
    map_blocks(corrections, |block, output| {
        let input = match block {
            Block::Stored(bytes) => return predictor.take_bytes(bytes.len()).map(drop),
            Block::Compressed(input) => input,
        };
        let mut writer = TokenWriter::new(output);
        let mut write_token = |correction: Option<Token>| {
            // Each search affects the next, so this one runs as it did in `encode_text`.
            let predicted = predictor.predict_token();
            let token = correction.unwrap_or(predicted);
            token.write(predictor.take_bytes(token.length)?[0], &mut writer);
            (writer.output.len() <= limit).then_some(())
        };
        loop {
            for _ in 0..u32::from_le_bytes(*input.read_bytes(4)?.first_chunk()?) {
                write_token(None)?;
            }
            if !visit_next_token(input, |token, _| write_token(Some(token)))? {
                writer.output.push(END_TOKEN);
                return Some(());
            }
        }
    })
}

/// Returns the concatenated content of all streams.
fn inflate_tokens(tokens: &[u8], limit: usize) -> Option<Vec<u8>> {
    let mut text = Vec::new();
    map_blocks(tokens, |block, _| match block {
        Block::Stored(bytes) => text.write_all(bytes).ok(),
        Block::Compressed(input) => visit_tokens(input, |token, literal| {
            let (start, end) = (
                text.len().checked_sub(token.distance)?,
                text.len() + token.length,
            );
            text.extend((token == LITERAL).then_some(literal));
            while text.len() < end {
                text.extend_from_within(start..text.len().min(start + end - text.len()));
            }
            (end <= limit).then_some(())
        }),
    })?;
    Some(text)
}

/// Calls `visit` with each token of a block, and a literal's byte.
fn visit_tokens(
    input: &mut BitReader,
    mut visit: impl FnMut(Token, u8) -> Option<()>,
) -> Option<()> {
    while visit_next_token(input, &mut visit)? {}
    Some(())
}

/// Visits one match or one run of literals, and returns `false` at the block's end.
fn visit_next_token(
    input: &mut BitReader,
    mut visit: impl FnMut(Token, u8) -> Option<()>,
) -> Option<bool> {
    match input.read_bytes(1)?[0] {
        END_TOKEN => return Some(false),
        run @ ..END_TOKEN => {
            for &literal in input.read_bytes(usize::from(run) + 1)? {
                visit(LITERAL, literal)?;
            }
        }
        high => {
            let &[low, length] = input.read_bytes(2)?.first_chunk()?;
            let length = usize::from(length) + MIN_MATCH_BYTES;
            let distance = usize::from(u16::from_be_bytes([high, low]) - MATCH_FLAG) + 1;
            visit(Token { length, distance }, 0)?;
        }
    }
    Some(true)
}

/// Replaces an index with the number of indexes since its last use. Its first use becomes the signed
/// difference from the previous first use.
fn make_indexes_relative(text: &[u8]) -> Option<Vec<u8>> {
    let (mut last_uses, mut use_count, mut newest_index) = (HashMap::new(), 0u32, 0);
    replace_indexes(text, |value, output| {
        let index: i32 = value.parse().ok()?;
        use_count += 1;
        match last_uses.insert(index, use_count) {
            Some(last_use) => write!(output, "{}", use_count - last_use).ok(),
            None => {
                let previous_index = std::mem::replace(&mut newest_index, index);
                write!(output, "{:+}", index.checked_sub(previous_index)?).ok()
            }
        }
    })
}

fn make_indexes_absolute(text: &[u8]) -> Option<Vec<u8>> {
    let (mut indexes, mut newest_index) = (Vec::new(), 0i32);
    replace_indexes(text, |value, output| {
        let index = if value.starts_with(['+', '-']) {
            newest_index = newest_index.checked_add(value.parse().ok()?)?;
            newest_index
        } else {
            *indexes.get(indexes.len().checked_sub(value.parse().ok()?)?)?
        };
        indexes.push(index);
        write!(output, "{index}").ok()
    })
}

/// Has `replace` write what follows each [`INDEX_PREFIX`], up to the next `<`. Fails if there is none.
fn replace_indexes(
    text: &[u8],
    mut replace: impl FnMut(&str, &mut Vec<u8>) -> Option<()>,
) -> Option<Vec<u8>> {
    let (mut output, mut copied_length) = (Vec::with_capacity(text.len()), 0);
    for start in memmem::find_iter(text, INDEX_PREFIX).map(|offset| offset + INDEX_PREFIX.len()) {
        output.extend_from_slice(text.get(copied_length..start)?);
        copied_length = start + memchr::memchr(b'<', &text[start..])?;
        replace(
            str::from_utf8(&text[start..copied_length]).ok()?,
            &mut output,
        )?;
    }
    output.extend_from_slice(text.get(copied_length..).filter(|_| copied_length > 0)?);
    Some(output)
}

impl Token {
    fn write(self, literal: u8, writer: &mut TokenWriter) {
        match self.distance {
            0 => writer.write_literal(literal),
            _ => writer.write_match(
                (self.distance - 1) as u16,
                (self.length - MIN_MATCH_BYTES) as u8,
            ),
        }
    }
}

impl<'a> Predictor<'a> {
    fn new(text: &'a [u8]) -> Self {
        Self {
            text,
            position: 0,
            last_positions: vec![0; WINDOW_BYTES],
            previous_positions: vec![0; WINDOW_BYTES],
            indexed_length: 0,
            lookahead: None,
        }
    }

    /// Advances over `length` bytes of the text, and returns them.
    fn take_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        let bytes = self.text.get(self.position..self.position + length)?;
        self.position += length;
        Some(bytes)
    }

    fn predict_token(&mut self) -> Token {
        let token = match self.lookahead.take() {
            Some((position, token)) if position == self.position => token,
            _ => self.find_match(self.position, 0),
        };
        if token.length >= FINAL_MATCH_BYTES {
            return token;
        }
        let next = self.find_match(self.position + 1, token.length);
        self.lookahead = Some((self.position + 1, next));
        if next == LITERAL { token } else { LITERAL }
    }

    /// Returns the nearest of the longest matches at `position`, or a literal if none exceeds `known_length`.
    fn find_match(&mut self, position: usize, known_length: usize) -> Token {
        let text = self.text;
        if position + MIN_MATCH_BYTES > text.len() {
            return LITERAL;
        }
        for offset in self.indexed_length..=position {
            let hash = (text[offset..offset + MIN_MATCH_BYTES].iter())
                .fold(0, |hash, byte| hash << 5 ^ usize::from(*byte));
            self.previous_positions[offset % WINDOW_BYTES] =
                std::mem::replace(&mut self.last_positions[hash % WINDOW_BYTES], offset as u32);
        }
        self.indexed_length = position + 1;
        let target = &text[position..text.len().min(position + MAX_MATCH_BYTES)];
        let (mut best, mut best_length) = (LITERAL, known_length.max(MIN_MATCH_BYTES - 1));
        let mut candidate = position;
        for _ in 0..MAX_CANDIDATE_COUNT
            / if known_length >= GOOD_MATCH_BYTES {
                4
            } else {
                1
            }
        {
            candidate = self.previous_positions[candidate % WINDOW_BYTES] as usize;
            let distance = position - candidate;
            if candidate == 0
                || distance > MAX_DISTANCE
                || best_length >= target.len().min(SUFFICIENT_MATCH_BYTES)
            {
                break;
            }
            let last_bytes = best_length - 1..best_length + 1;
            if text[candidate..][last_bytes.clone()] == target[last_bytes] {
                let length = count_common_prefix(&text[candidate..], target);
                if length > best_length {
                    (best, best_length) = (Token { length, distance }, length);
                }
            }
        }
        match best.length == MIN_MATCH_BYTES && best.distance > MAX_SHORT_MATCH_DISTANCE {
            true => LITERAL,
            false => best,
        }
    }
}

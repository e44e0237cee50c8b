//! The *token form* of a file: its deflate streams with the Huffman coding undone.
//!
//! An edit shifts every later bit of a stream, but changes only the tokens near it. The form depends on
//! RFC 1951 alone, so it fits every encoder and no library's version can change it.

use std::{iter::repeat_n, ops::Range, sync::LazyLock};

use super::bits::{BitReader, BitWriter, HuffmanCode};

/// A token's first byte below this is the length of a literal run, minus 1.
pub(super) const END_TOKEN: u8 = 0x7f;
/// Set in the first byte of a match, which is a 15-bit distance minus 1, and then a length minus 3.
pub(super) const MATCH_FLAG: u16 = 0x8000;
const END_SYMBOL: usize = 256;
/// For each length symbol, its least length minus 3.
const LENGTH_BASES: [u16; 29] = [
    0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40, 48, 56, 64, 80, 96, 112, 128,
    160, 192, 224, 255,
];
/// For each distance symbol, its least distance minus 1.
const DISTANCE_BASES: [u16; 30] = [
    0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1024, 1536,
    2048, 3072, 4096, 6144, 8192, 12288, 16384, 24576,
];
const CODE_LENGTH_ORDER: [usize; 19] = [
    16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15,
];

static FIXED_CODES: LazyLock<BlockCodes> = LazyLock::new(|| {
    let runs = [(8, 144), (9, 112), (7, 24), (8, 8)];
    let lengths = Vec::from_iter(
        runs.into_iter()
            .flat_map(|(length, count)| repeat_n(length, count)),
    );
    BlockCodes::new(&lengths, &[5; 30]).expect("RFC 1951 defines valid codes")
});

struct BlockCodes {
    literals: HuffmanCode,
    distances: HuffmanCode,
}

enum BlockKind {
    Stored,
    Fixed,
    Dynamic(Box<BlockCodes>),
}

/// The part of a block that follows its header.
pub(super) enum Block<'a, 'b> {
    Stored(&'a [u8]),
    /// The input, from the block's first token.
    Compressed(&'a mut BitReader<'b>),
}

/// Appends tokens, and joins literals into runs.
pub(super) struct TokenWriter<'a> {
    pub output: &'a mut Vec<u8>,
    /// The index of the length of the literal run that ends `output`.
    run_index: Option<usize>,
}

/// A file with its token form.
pub struct TokenizedFile<'a> {
    pub form: Vec<u8>,
    /// For each start, the bytes of its stream and their range in `form`, if it was tokenized.
    streams: Vec<Option<(&'a [u8], Range<usize>)>>,
}

/// Returns the token form of `bytes`, unless it exceeds `limit` bytes.
///
/// A stream may start at each of `starts`, which ascend, and ends before the next. One that is invalid, or that
/// [`restore_file`] would encode differently, stays as it is.
///
/// A stream that `similar` has at the same index is not decoded again.
pub fn tokenize_file<'a>(
    bytes: &'a [u8],
    starts: &[usize],
    limit: usize,
    similar: Option<&TokenizedFile>,
) -> Option<TokenizedFile<'a>> {
    let (mut form, mut copied_length) = (Vec::with_capacity(bytes.len() * 3 / 2), 0);
    let write_raw = |output: &mut Vec<u8>, raw: &[u8]| {
        output.extend((raw.len() as u32).to_le_bytes());
        output.extend_from_slice(raw);
    };
    let ends = starts.iter().copied().skip(1).chain([bytes.len()]);
    let (mut buffer, mut streams) = (Vec::new(), Vec::new());
    for (index, (&start, end)) in starts.iter().zip(ends).enumerate() {
        let (input, max_length) = (bytes.get(start..end)?, limit.checked_sub(form.len())?);
        let known = similar.and_then(|file| {
            let (stream, range) = file.streams.get(index)?.clone()?;
            (range.len() <= max_length && input.starts_with(stream))
                .then(|| (stream.len(), &file.form[range]))
        });
        buffer.clear();
        let decoded = match known {
            None => {
                tokenize_stream(input, &mut buffer, max_length).map(|length| (length, &*buffer))
            }
            known => known,
        };
        streams.push(decoded.map(|(length, tokens)| {
            write_raw(&mut form, &bytes[copied_length..start]);
            form.extend_from_slice(tokens);
            copied_length = start + length;
            (&input[..length], form.len() - tokens.len()..form.len())
        }));
    }
    write_raw(&mut form, &bytes[copied_length..]);
    (form.len() <= limit).then_some(TokenizedFile { form, streams })
}

/// Returns the file whose token form is `tokens`, unless that is invalid or the file has another `size`.
pub fn restore_file(tokens: &[u8], size: usize) -> Option<Vec<u8>> {
    let (mut input, mut output) = (BitReader::new(tokens), Vec::with_capacity(size));
    loop {
        let raw_length = u32::from_le_bytes(*input.read_bytes(4)?.first_chunk()?);
        output.extend_from_slice(input.read_bytes(raw_length as usize)?);
        if input.position == tokens.len() * 8 {
            return (output.len() == size).then_some(output);
        }
        restore_stream(&mut input, &mut BitWriter::new(&mut output), size)?;
    }
}

/// Copies the token form `form`, except the tokens of compressed blocks, which `map_block` reads and replaces.
pub(super) fn map_blocks(
    form: &[u8],
    mut map_block: impl FnMut(Block, &mut Vec<u8>) -> Option<()>,
) -> Option<Vec<u8>> {
    let (mut input, mut output) = (BitReader::new(form), Vec::new());
    loop {
        let raw_length = *input.read_bytes(4)?.first_chunk()?;
        output.extend(raw_length);
        output.extend_from_slice(input.read_bytes(u32::from_le_bytes(raw_length) as usize)?);
        if input.position == form.len() * 8 {
            return Some(output);
        }
        loop {
            let mut writer = BitWriter::new(&mut output);
            let (is_final, kind) = copy_block_header(&mut input, &mut writer)?;
            let header_end = writer.pad_output().len();
            input.skip_padding()?;
            if let BlockKind::Stored = kind {
                copy_stored_block(&mut input, &mut output)?;
                map_block(Block::Stored(&output[header_end + 4..]), &mut Vec::new())?;
            } else {
                map_block(Block::Compressed(&mut input), &mut output)?;
            }
            if is_final {
                break;
            }
        }
    }
}

/// Appends the tokens of the stream at the start of `bytes`, and returns its length.
fn tokenize_stream(bytes: &[u8], output: &mut Vec<u8>, limit: usize) -> Option<usize> {
    let mut input = BitReader::new(bytes);
    loop {
        let mut writer = BitWriter::new(output);
        let (is_final, kind) = copy_block_header(&mut input, &mut writer)?;
        writer.pad_output();
        match kind.get_codes() {
            Some(codes) => codes.tokenize_block(&mut input, output, limit)?,
            None => copy_stored_block(&mut input, output)?,
        }
        if is_final {
            input.skip_padding()?;
            return Some(input.position / 8);
        }
    }
}

fn restore_stream(input: &mut BitReader, output: &mut BitWriter, limit: usize) -> Option<()> {
    while output.get_output_length() <= limit {
        let (is_final, kind) = copy_block_header(input, output)?;
        input.skip_padding()?;
        match kind.get_codes() {
            Some(codes) => codes.restore_block(input, output, limit)?,
            None => copy_stored_block(input, output.pad_output())?,
        }
        if is_final {
            output.pad_output();
            return Some(());
        }
    }
    None
}

/// Copies a block's header bit for bit, and returns whether the block is the last, and its kind.
fn copy_block_header(input: &mut BitReader, output: &mut BitWriter) -> Option<(bool, BlockKind)> {
    let start = input.clone();
    let is_final = input.read_bits(1)? == 1;
    let kind = match input.read_bits(2)? {
        0 => BlockKind::Stored,
        1 => BlockKind::Fixed,
        2 => BlockKind::Dynamic(BlockCodes::read_dynamic(input)?.into()),
        _ => return None,
    };
    output.copy_bits(start, input.position)?;
    Some((is_final, kind))
}

fn copy_stored_block(input: &mut BitReader, output: &mut Vec<u8>) -> Option<()> {
    input.skip_padding()?;
    let lengths = input.read_bytes(4)?;
    output.extend_from_slice(lengths);
    output.extend_from_slice(input.read_bytes(u16::from_le_bytes(*lengths.first_chunk()?).into())?);
    Some(())
}

impl<'a> TokenWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self {
            output,
            run_index: None,
        }
    }

    pub fn write_literal(&mut self, literal: u8) {
        match (self.run_index).filter(|index| self.output[*index] < END_TOKEN - 1) {
            Some(index) => self.output[index] += 1,
            None => {
                self.run_index = Some(self.output.len());
                self.output.push(0);
            }
        }
        self.output.push(literal);
    }

    /// Takes the distance minus 1, and the length minus 3.
    pub fn write_match(&mut self, distance: u16, length: u8) {
        self.output.extend((MATCH_FLAG | distance).to_be_bytes());
        self.output.push(length);
        self.run_index = None;
    }
}

impl BlockKind {
    fn get_codes(&self) -> Option<&BlockCodes> {
        match self {
            Self::Stored => None,
            Self::Fixed => Some(&FIXED_CODES),
            Self::Dynamic(codes) => Some(codes),
        }
    }
}

impl BlockCodes {
    fn new(literal_lengths: &[u8], distance_lengths: &[u8]) -> Option<Self> {
        Some(Self {
            literals: HuffmanCode::new(literal_lengths)?,
            distances: HuffmanCode::new(distance_lengths)?,
        })
    }

    fn read_dynamic(input: &mut BitReader) -> Option<Self> {
        let literal_count = usize::from(input.read_bits(5)?) + 257;
        let total_count = literal_count + usize::from(input.read_bits(5)?) + 1;
        let mut code_lengths = [0; CODE_LENGTH_ORDER.len()];
        for &symbol in &CODE_LENGTH_ORDER[..usize::from(input.read_bits(4)?) + 4] {
            code_lengths[symbol] = input.read_bits(3)? as u8;
        }
        let code = HuffmanCode::new(&code_lengths)?;
        let mut lengths = Vec::with_capacity(total_count);
        while lengths.len() < total_count {
            let (length, count) = match code.read_symbol(input)? {
                16 => (*lengths.last()?, input.read_bits(2)? + 3),
                17 => (0, input.read_bits(3)? + 3),
                18 => (0, input.read_bits(7)? + 11),
                length => (length as u8, 1),
            };
            lengths.extend(repeat_n(length, count.into()));
        }
        (lengths.len() == total_count)
            .then(|| Self::new(&lengths[..literal_count], &lengths[literal_count..]))?
    }

    fn tokenize_block(
        &self,
        input: &mut BitReader,
        output: &mut Vec<u8>,
        limit: usize,
    ) -> Option<()> {
        let mut writer = TokenWriter::new(output);
        while writer.output.len() <= limit {
            let symbol = self.literals.read_symbol(input)?;
            if let Ok(literal) = u8::try_from(symbol) {
                writer.write_literal(literal);
            } else if symbol == END_SYMBOL {
                writer.output.push(END_TOKEN);
                return Some(());
            } else {
                let length = read_value(&LENGTH_BASES, symbol - END_SYMBOL - 1, input)?;
                let distance =
                    read_value(&DISTANCE_BASES, self.distances.read_symbol(input)?, input)?;
                writer.write_match(distance, length as u8);
            }
        }
        None
    }

    fn restore_block(
        &self,
        input: &mut BitReader,
        output: &mut BitWriter,
        limit: usize,
    ) -> Option<()> {
        while output.get_output_length() <= limit {
            match input.read_bytes(1)?[0] {
                END_TOKEN => return self.literals.write_symbol(END_SYMBOL, output),
                run @ ..END_TOKEN => {
                    for &literal in input.read_bytes(usize::from(run) + 1)? {
                        self.literals.write_symbol(literal.into(), output)?;
                    }
                }
                high => {
                    let &[low, length] = input.read_bytes(2)?.first_chunk()?;
                    write_value(
                        &LENGTH_BASES,
                        length.into(),
                        &self.literals,
                        END_SYMBOL + 1,
                        output,
                    )?;
                    let distance = u16::from_be_bytes([high, low]) - MATCH_FLAG;
                    write_value(&DISTANCE_BASES, distance, &self.distances, 0, output)?;
                }
            }
        }
        None
    }
}

/// Returns the number of extra bits of the symbol at `index` of `bases`.
fn count_extra_bits(bases: &[u16], index: usize) -> u32 {
    match bases.get(index + 1) {
        Some(next) => (next - bases[index]).next_power_of_two().ilog2(),
        None if bases.len() == LENGTH_BASES.len() => 0,
        None => 13,
    }
}

/// Reads the length or distance of the symbol at `index`, unless [`write_value`] would use the next symbol.
fn read_value(bases: &[u16], index: usize, input: &mut BitReader) -> Option<u16> {
    let value = bases.get(index)? + input.read_bits(count_extra_bits(bases, index))?;
    (bases.get(index + 1) != Some(&value)).then_some(value)
}

fn write_value(
    bases: &[u16],
    value: u16,
    code: &HuffmanCode,
    first_symbol: usize,
    output: &mut BitWriter,
) -> Option<()> {
    let index = find_base_index(bases, value);
    code.write_symbol(first_symbol + index, output)?;
    output.write_bits(value - bases[index], count_extra_bits(bases, index));
    Some(())
}

/// Returns the index of the last of `bases` that is at most `value`. Each doubling has 4 lengths, or 2 distances.
fn find_base_index(bases: &[u16], value: u16) -> usize {
    let step_bits = match bases.len() == LENGTH_BASES.len() {
        true if value == 255 => return bases.len() - 1,
        true => 2,
        false => 1,
    };
    let extra_bits = (value | 1).ilog2().saturating_sub(step_bits);
    (extra_bits << step_bits) as usize + usize::from(value >> extra_bits)
}

#[test]
fn base_index_equals_that_of_a_search() {
    for (bases, max_value) in [(&LENGTH_BASES[..], 255), (&DISTANCE_BASES[..], 0x7fff)] {
        for value in 0..=max_value {
            let expected = bases.partition_point(|base| *base <= value) - 1;
            assert_eq!(find_base_index(bases, value), expected, "value {value}");
        }
    }
}

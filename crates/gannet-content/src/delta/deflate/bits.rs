//! The bit order and the Huffman codes of RFC 1951.

const MAX_CODE_BITS: usize = 15;
/// The longest code that [`HuffmanCode::read_symbol`] finds with one lookup.
const LOOKUP_BITS: u32 = 10;

/// Reads bits, starting with the least significant one of each byte.
#[derive(Clone)]
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    /// The number of bits that were read.
    pub position: usize,
}

/// Appends bits to a byte vector, in the order of [`BitReader`].
pub(super) struct BitWriter<'a> {
    output: &'a mut Vec<u8>,
    pending_bits: u32,
    pending_count: u32,
}

/// A canonical Huffman code, which may be incomplete.
pub(super) struct HuffmanCode {
    /// The number of symbols of each code length.
    counts: [u16; MAX_CODE_BITS + 1],
    /// The symbols in the order of their codes.
    symbols: Vec<u16>,
    /// Each symbol's code in stream order, and its length, which is 0 for an unused symbol.
    codes: Vec<(u16, u8)>,
    /// By the next bits of the input, their symbol and its code length, which is 0 if no code fits in them.
    /// Its length is a power of two, and follows the longest code, so that a block of few symbols is cheap.
    lookup_table: Vec<(u16, u8)>,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// Reads a number of at most 16 bits.
    pub fn read_bits(&mut self, bit_count: u32) -> Option<u16> {
        let value = self.peek_bits() & ((1 << bit_count) - 1);
        self.skip_bits(bit_count).map(|()| value as u16)
    }

    /// Returns at least the next 25 bits, with zeros beyond the end of the input.
    fn peek_bits(&self) -> u32 {
        let rest = &self.bytes[self.position / 8..];
        let word = match rest.first_chunk() {
            Some(bytes) => u32::from_le_bytes(*bytes),
            None => (rest.iter().rev()).fold(0, |word, byte| word << 8 | u32::from(*byte)),
        };
        word >> (self.position % 8)
    }

    fn skip_bits(&mut self, bit_count: u32) -> Option<()> {
        let end = self.position + bit_count as usize;
        (end <= self.bytes.len() * 8).then(|| self.position = end)
    }

    /// Skips to the next byte boundary, unless a skipped bit is set.
    pub fn skip_padding(&mut self) -> Option<()> {
        (self.read_bits(self.position.wrapping_neg() as u32 % 8)? == 0).then_some(())
    }

    /// Reads `length` bytes at a byte boundary.
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        let bytes = self.bytes.get(self.position / 8..)?.get(..length)?;
        self.position += length * 8;
        Some(bytes)
    }
}

impl<'a> BitWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self {
            output,
            pending_bits: 0,
            pending_count: 0,
        }
    }

    /// Writes `value`, which fits in `bit_count` bits.
    pub fn write_bits(&mut self, value: u16, bit_count: u32) {
        self.pending_bits |= u32::from(value) << self.pending_count;
        self.pending_count += bit_count;
        while self.pending_count >= 8 {
            self.output.push(self.pending_bits as u8);
            self.pending_bits >>= 8;
            self.pending_count -= 8;
        }
    }

    /// Copies bits from `input` until its position is `end`.
    pub fn copy_bits(&mut self, mut input: BitReader, end: usize) -> Option<()> {
        while input.position < end {
            self.write_bits(input.read_bits(1)?, 1);
        }
        Some(())
    }

    /// Writes zeros up to the next byte boundary, and returns the output.
    pub fn pad_output(&mut self) -> &mut Vec<u8> {
        self.write_bits(0, self.pending_count.wrapping_neg() % 8);
        self.output
    }

    /// Returns the number of complete bytes in the output.
    pub fn get_output_length(&self) -> usize {
        self.output.len()
    }
}

impl HuffmanCode {
    /// Returns the code with `lengths`, each at most 15, unless they describe too many codes.
    pub fn new(lengths: &[u8]) -> Option<Self> {
        let mut symbols = Vec::from_iter(
            (0..)
                .zip(lengths)
                .filter(|(_, length)| **length > 0)
                .map(|(symbol, _)| symbol),
        );
        symbols.sort_by_key(|symbol: &u16| lengths[usize::from(*symbol)]);
        let (mut counts, mut codes) = ([0; MAX_CODE_BITS + 1], vec![(0, 0); lengths.len()]);
        // The next code, aligned to the most significant of 16 bits.
        let mut next_code = 0u32;
        for &symbol in &symbols {
            let length = lengths[usize::from(symbol)];
            counts[usize::from(length)] += 1;
            codes[usize::from(symbol)] = (u16::try_from(next_code).ok()?.reverse_bits(), length);
            next_code += 1 << (16 - length);
        }
        let max_length = symbols.last().map_or(0, |last| lengths[usize::from(*last)]);
        let table_bits = LOOKUP_BITS.min(max_length.into());
        let mut lookup_table = vec![(0, 0); 1 << table_bits];
        for &symbol in &symbols {
            let (code, length) = codes[usize::from(symbol)];
            if u32::from(length) <= table_bits {
                (lookup_table[code.into()..].iter_mut().step_by(1 << length))
                    .for_each(|entry| *entry = (symbol, length));
            }
        }
        Some(Self {
            counts,
            symbols,
            codes,
            lookup_table,
        })
    }

    pub fn read_symbol(&self, input: &mut BitReader) -> Option<usize> {
        match self.lookup_table[input.peek_bits() as usize & (self.lookup_table.len() - 1)] {
            (_, 0) => self.read_symbol_bitwise(input),
            (symbol, length) => input.skip_bits(length.into()).map(|()| symbol.into()),
        }
    }

    fn read_symbol_bitwise(&self, input: &mut BitReader) -> Option<usize> {
        // `offset` counts from the first code of the current length.
        let (mut offset, mut first_index) = (0, 0);
        for count in self.counts[1..].iter().map(|count| usize::from(*count)) {
            offset = offset << 1 | usize::from(input.read_bits(1)?);
            if offset < count {
                return Some(self.symbols[first_index + offset].into());
            }
            offset -= count;
            first_index += count;
        }
        None
    }

    /// Writes `symbol`, unless it has no code.
    pub fn write_symbol(&self, symbol: usize, output: &mut BitWriter) -> Option<()> {
        let &(code, length) = self.codes.get(symbol)?;
        (length > 0).then(|| output.write_bits(code, length.into()))
    }
}

//! Reads the rows and the text of Office Open XML and OpenDocument files.
//!
//! Styles, metadata and the results of formulas are left out: each program writes its own at every save.
//! A formula counts once per document, and without its references, which an inserted row shifts.

use std::collections::BTreeSet;

use quick_xml::{
    Reader,
    escape::{resolve_xml_entity, unescape},
    events::{BytesStart, Event},
};

use super::{
    MAX_COMPARED_BYTES, open_archive, read_member,
    records::{Label, Record, Row, Visitor},
};

const SHARED_STRINGS_PATH: &str = "xl/sharedStrings.xml";
const CONTENT_PATH_PREFIXES: [&str; 4] = [
    "content.xml",
    "word/document",
    "ppt/slides/slide",
    "xl/worksheets/sheet",
];
/// The consecutive words in one record of a paragraph, so that a corrected paragraph keeps most records.
const PHRASE_WORD_COUNT: usize = 4;
/// The most columns that one OpenDocument cell is repeated over.
const MAX_REPEAT_COUNT: usize = 64;

/// The cell that is being read.
struct Cell {
    repeat_count: usize,
    is_shared_string: bool,
    has_formula: bool,
}

#[derive(Default)]
struct Parser {
    shared_strings: Vec<String>,
    text: String,
    cell: Option<Cell>,
    column: usize,
    /// The columns and values of the current row's cells that are not empty.
    row: Vec<(usize, String)>,
    /// The size of all values so far, which a shared string or a repeated cell multiplies.
    value_bytes: u64,
    /// The result of [`list_formula_tokens`] for each formula so far.
    formulas: BTreeSet<Vec<String>>,
}

pub(super) fn is_document(content: &[u8]) -> bool {
    open_archive(content).is_some_and(|archive| {
        let mut entries = archive.entries().map_while(Result::ok);
        entries.any(|entry| is_content_path(entry.file_path().as_ref()))
    })
}

/// Returns `None` if `content` is damaged, or its XML is above [`MAX_COMPARED_BYTES`].
pub(super) fn visit_records(content: &[u8], visit: &mut Visitor) -> Option<()> {
    let archive = open_archive(content)?;
    let mut entries = archive.entries().collect::<Result<Vec<_>, _>>().ok()?;
    let is_shared_strings = |path: &[u8]| path == SHARED_STRINGS_PATH.as_bytes();
    entries.sort_by_key(|entry| !is_shared_strings(entry.file_path().as_ref()));
    let (mut parser, mut remaining_bytes) = (Parser::default(), MAX_COMPARED_BYTES);
    for entry in entries {
        let path = entry.file_path();
        if is_shared_strings(path.as_ref()) || is_content_path(path.as_ref()) {
            let xml = read_member(&archive, &entry, remaining_bytes)?;
            remaining_bytes -= xml.len() as u64;
            parser.parse_member(str::from_utf8(&xml).ok()?, visit)?;
        }
    }
    for tokens in parser.formulas.iter().filter(|tokens| !tokens.is_empty()) {
        let cells = (tokens.iter().enumerate()).map(|(index, token)| (index, 0, token.as_bytes()));
        let (row, label) = (
            Row::new(b"formulas", None, cells),
            format!("={}", tokens.concat()),
        );
        visit(
            row.to_record(),
            Some(Label::Text(label.as_bytes())),
            Some(&row),
        );
    }
    Some(())
}

impl Parser {
    fn parse_member(&mut self, xml: &str, visit: &mut Visitor) -> Option<()> {
        let mut reader = Reader::from_str(xml);
        reader.config_mut().expand_empty_elements = true;
        while self.value_bytes <= MAX_COMPARED_BYTES {
            match reader.read_event().ok()? {
                Event::Start(element) => self.start_element(&element),
                Event::End(element) => self.end_element(element.local_name().as_ref(), visit)?,
                Event::Text(text) => self.text.push_str(&text),
                Event::GeneralRef(name) => match name.resolve_char_ref().ok()? {
                    Some(character) => self.text.push(character),
                    None => self.text.push_str(resolve_xml_entity(&name)?),
                },
                Event::Eof => return Some(()),
                _ => {}
            }
        }
        None
    }

    fn start_element(&mut self, element: &BytesStart) {
        let get_attribute = |name: &str| Some(element.try_get_attribute(name).ok()??.value);
        match element.local_name().as_ref() {
            "c" | "table-cell" | "covered-table-cell" => {
                if let Some(reference) = get_attribute("r") {
                    let letters = reference.bytes().take(3).take_while(u8::is_ascii_uppercase);
                    let number = letters.fold(0, |sum, letter| 26 * sum + (letter - b'@') as usize);
                    self.column = number.saturating_sub(1);
                }
                let repeat_count = get_attribute("table:number-columns-repeated");
                self.cell = Some(Cell {
                    repeat_count: (repeat_count.and_then(|count| count.parse().ok()))
                        .map_or(1, |count| MAX_REPEAT_COUNT.min(count)),
                    is_shared_string: get_attribute("t").is_some_and(|kind| kind == "s"),
                    has_formula: get_attribute("table:formula").is_some(),
                });
                if let Some(formula) = get_attribute("table:formula")
                    && let Ok(formula) = unescape(&formula)
                {
                    // It starts with the prefix of its syntax, such as `of:=`.
                    let formula = formula.split_once('=').map_or(&*formula, |(_, body)| body);
                    self.formulas.insert(list_formula_tokens(formula));
                }
                self.text.clear();
            }
            "f" => (self.cell.iter_mut()).for_each(|cell| cell.has_formula = true),
            "si" | "p" | "h" if self.cell.is_none() => self.text.clear(),
            _ => {}
        }
    }

    fn end_element(&mut self, name: &str, visit: &mut Visitor) -> Option<()> {
        match name {
            "si" => self.shared_strings.push(std::mem::take(&mut self.text)),
            // A cell that shares the formula of another one has no text.
            "f" if self.cell.is_some() => _ = self.formulas.insert(list_formula_tokens(&self.text)),
            "c" | "table-cell" | "covered-table-cell" => self.end_cell()?,
            "row" | "table-row" => {
                visit_row(&std::mem::take(&mut self.row), visit);
                self.column = 0;
            }
            "p" | "h" if self.cell.is_none() => {
                visit_paragraph(&std::mem::take(&mut self.text), visit);
            }
            _ => {}
        }
        Some(())
    }

    fn end_cell(&mut self) -> Option<()> {
        // The cells of a nested table have ended the outer one.
        let Some(cell) = self.cell.take() else {
            return Some(());
        };
        let text = match self.text.trim() {
            _ if cell.has_formula => "",
            index if cell.is_shared_string && !index.is_empty() => {
                self.shared_strings.get(index.parse::<usize>().ok()?)?
            }
            text => text,
        };
        // Excel writes 1.1 as 1.1000000000000001.
        let value = (text.parse::<f64>()).map_or_else(|_| text.to_owned(), |n| format!("{n:?}"));
        let columns = self.column..self.column + cell.repeat_count;
        self.column = columns.end;
        for column in columns.filter(|_| !value.is_empty()) {
            self.value_bytes += (value.len() + size_of::<(usize, String)>()) as u64;
            self.row.push((column, value.clone()));
        }
        Some(())
    }
}

/// Returns the function names, operators, numbers and strings of `formula`, in a form that every program writes alike.
fn list_formula_tokens(mut formula: &str) -> Vec<String> {
    let is_word_character =
        |character: char| character.is_alphanumeric() || "_.$:!#".contains(character);
    let mut tokens = Vec::new();
    while let Some(first) = formula.chars().next() {
        let find_end = |closing| {
            formula[1..]
                .find(closing)
                .map_or(formula.len(), |index| index + 2)
        };
        let length = match first {
            '"' | '\'' => find_end(first),
            '[' => find_end(']'),
            _ if is_word_character(first) => formula
                .find(|character| !is_word_character(character))
                .unwrap_or(formula.len()),
            _ => first.len_utf8(),
        };
        let token;
        (token, formula) = formula.split_at(length);
        let name = token.to_uppercase();
        match first {
            '"' | '+' | '-' | '*' | '/' | '^' | '&' | '<' | '>' | '=' | '%' => {
                tokens.push(token.to_owned())
            }
            '0'..='9' | '.' => tokens.extend(token.parse::<f64>().map(|number| number.to_string())),
            // LibreOffice writes `TRUE` as a function, and each program prefixes newer functions in its own way.
            _ if is_word_character(first)
                && formula.starts_with('(')
                && !["TRUE", "FALSE"].contains(&&*name) =>
            {
                let prefixes = [
                    "_XLFN.",
                    "_XLWS.",
                    "COM.MICROSOFT.",
                    "ORG.OPENOFFICE.",
                    "LEGACY.",
                ];
                tokens.push(format!(
                    "{}(",
                    prefixes
                        .iter()
                        .fold(&*name, |name, prefix| name.trim_start_matches(prefix))
                ));
            }
            _ => {}
        }
    }
    tokens
}

fn is_content_path(path: &[u8]) -> bool {
    path.ends_with(b".xml")
        && (CONTENT_PATH_PREFIXES.iter()).any(|prefix| path.starts_with(prefix.as_bytes()))
}

/// An insertion renumbers the later rows, so the first value serves as the key.
fn visit_row(row: &[(usize, String)], visit: &mut Visitor) {
    if let Some((_, key)) = row.first() {
        let cells = (row.iter()).map(|(column, value)| (*column, 0, value.as_bytes()));
        let values = Vec::from_iter(row.iter().map(|(_, value)| value.trim_end_matches(".0")));
        let row = Row::new(&[], Some(key.as_bytes()), cells);
        visit(
            row.to_record(),
            Some(Label::Text(values.join(", ").as_bytes())),
            Some(&row),
        );
    }
}

fn visit_paragraph(text: &str, visit: &mut Visitor) {
    let words = Vec::from_iter(text.split_whitespace());
    let mut label = Some(Label::Text(text.as_bytes()));
    for phrase in words.windows(words.len().clamp(1, PHRASE_WORD_COUNT)) {
        visit(Record::new(phrase.join(" ").as_bytes()), label.take(), None);
    }
}

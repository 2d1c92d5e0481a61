//! Tests of one column against constants, made on its words or tags. No string is printed, and a long
//! list is made into a set only once.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use arrow::array::BooleanArray;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use expr::{Address, Comparison, Expr, Inside, Literal, Node, Op, Subnet, ValueType, is_inside};
use hashbrown::HashSet;
use ipnet::IpNet;
use layout::{ColumnId, Dictionary, Table, TextKey, Texts, Values};
use memchr::memmem::Finder;

use crate::kernel::batch::STAND_INS;
use crate::kernel::text::{FIRST_IPV4, IPV6, stored};
use crate::kernel::words::{each_where, indices};
use crate::{Batch, Error, Input, Result};

/// In a list this short, each constant gets a vectorised pass over the rows.
const MOST_CONSTANTS: usize = 4;

pub(crate) struct Probe {
    /// Stands for the result in the rest of the expression. No table has so many columns.
    pub output: ColumnId,
    column: ColumnId,
    test: Test,
}

enum Test {
    OneOf(Vec<String>),
    /// Equality with another column of strings.
    Same(ColumnId),
    IsNull,
    Not(Box<Test>),
    /// A list that also has a NULL, as a subquery's often does. What is not in it is unknown.
    OrNull(Box<Test>),
    Texts {
        addresses: HashSet<i64>,
        others: HashSet<Box<[u8]>>,
        ipv6: HashSet<[u8; 16]>,
    },
    Words(WordSet),
    Within(Subnet),
    /// `<<` or `<<=`. Unlike `in_subnet`, they also read strings such as `10.1.0.0/16`.
    Inside(Address, Inside),
    /// `LIKE '%text%'`. The heap is searched in one go, and not string by string.
    Contains(String),
    /// `LIKE '10.1.%'`, with the tags of the IPv4 addresses that start so. No IPv6 address does.
    Octets {
        prefix: String,
        tags: (i64, i64),
    },
}

/// The integers of a long list. Most others are ruled out by their low bits, unhashed.
struct WordSet {
    words: HashSet<i64>,
    has_low_bits: Box<[bool; WordSet::LOW]>,
}

impl WordSet {
    const LOW: usize = 1 << 13;

    fn new(words: impl Iterator<Item = i64>) -> Self {
        let mut set = Self { words: words.collect(), has_low_bits: Box::new([false; Self::LOW]) };
        set.words.iter().for_each(|&word| set.has_low_bits[word as usize % Self::LOW] = true);
        set
    }

    /// A bit for each value.
    fn among(&self, values: &[i64]) -> Vec<u64> {
        let mut found = vec![0; values.len().div_ceil(64)];
        let may_be = |value: i64| self.has_low_bits[value as usize % Self::LOW];
        each_where(values, may_be, |row| {
            found[row / 64] |= u64::from(self.words.contains(&values[row])) << (row % 64)
        });
        found
    }
}

/// What a string's tag alone says of a test, so that most rows are judged while they are still packed.
pub struct Sieve {
    pub column: ColumnId,
    /// Other rows fail. These pass, unless they are on the heap: then their bytes must be tested.
    pub tags: Vec<(i64, i64)>,
}

impl Probe {
    pub fn sieve(&self, table: &Table) -> Option<Sieve> {
        // For a test that these addresses pass, and no other, nor any label.
        let or_on_heap = |addresses, passes: &dyn Fn(&str) -> bool| {
            let labels = table.labels.of(self.column);
            let is_plain = !(0..labels.len() as u32).filter_map(|label| labels.text(label)).any(passes);
            is_plain.then(|| vec![(i64::MIN, IPV6.tag() - 1), addresses])
        };
        let mut tags = match &self.test {
            Test::OneOf(constants) => {
                // A label also has its bytes on the heap, in rows that were stored before it became one.
                let dictionaries = [table.labels.of(self.column), &Dictionary::default()];
                let tags = |constant| dictionaries.map(|labels| TextKey::of(constant, labels).tag());
                constants.iter().map(String::as_str).flat_map(tags).map(|tag| (tag, tag)).collect()
            }
            Test::Within(subnet) => {
                let (first, last) = subnet.ipv4()?;
                vec![(*FIRST_IPV4 + i64::from(first), *FIRST_IPV4 + i64::from(last))]
            }
            &Test::Inside(network, how) => {
                or_on_heap(ipv4_tags(network, how)?, &|text| is_inside(text, network, how))?
            }
            Test::Octets { prefix, tags } => or_on_heap(*tags, &|text| text.starts_with(prefix))?,
            _ => return None,
        };
        tags.dedup();
        Some(Sieve { column: self.column, tags })
    }

    pub fn takes(expr: &Expr) -> bool {
        match (&expr.node, expr.operands()) {
            // It spares a long list the making of its set.
            (Node::Apply(Op::In, _), [subject, list @ ..]) if subject.ty == ValueType::Varchar => {
                subject.as_column().is_some() && list.iter().all(|item| matches!(item.node, Node::Literal(_)))
            }
            _ => Test::of(expr).is_some(),
        }
    }

    /// Takes such tests out of `expr`.
    pub fn extract(expr: &mut Expr) -> Vec<Self> {
        let (mut probes, mut pending) = (Vec::new(), vec![expr]);
        while let Some(next) = pending.pop() {
            if probes.len() <= u8::MAX.into()
                && let Some((column, test)) = Test::of(next)
            {
                let output = ColumnId(u16::MAX - probes.len() as u16);
                probes.push(Self { output, column, test });
                next.node = Node::Column(output);
            } else if let Node::Apply(_, operands) = &mut next.node {
                pending.extend(operands);
            }
        }
        probes
    }

    pub fn test(&self, batch: &Batch, table: &Table) -> Result<BooleanArray> {
        self.put(&self.test, batch, table)
    }

    fn put(&self, test: &Test, batch: &Batch, table: &Table) -> Result<BooleanArray> {
        let texts = match (batch.input(self.column)?, test) {
            (_, Test::Not(test)) => return Ok(arrow::compute::not(&self.put(test, batch, table)?)?),
            (_, Test::OrNull(test)) => {
                let found = expr::holds(&self.put(test, batch, table)?);
                return Ok(BooleanArray::new(found.clone(), Some(found.into())));
            }
            (Input::Values(values), Test::IsNull) => {
                let nulls =
                    values.nulls().map_or_else(|| BooleanBuffer::new_unset(batch.rows), |it| !it.inner());
                return Ok(nulls.into());
            }
            (_, &Test::Same(other)) => return are_same([self.column, other], batch, table),
            (Input::Values(Values::Texts(texts)), _) => texts,
            (Input::Values(Values::Words { values, nulls }), Test::Words(words)) => {
                let found = BooleanBuffer::new(words.among(values).into(), 0, values.len());
                return Ok(BooleanArray::new(found, nulls.clone()));
            }
            _ => return Err(Error::Mismatch),
        };
        let (tags, labels) = (texts.tags(), table.labels.of(self.column));
        let mut found = vec![0; tags.len().div_ceil(64)];
        match test {
            Test::OneOf(constants) => {
                for constant in constants {
                    if let TextKey::Tag(wanted) = TextKey::of(constant, labels) {
                        mark(&mut found, tags, |tag| tag == wanted);
                    }
                    if !texts.is_all_tags() {
                        // Also a label, in rows that were stored before it became one.
                        let wanted = TextKey::of(constant, &Dictionary::default());
                        for row in indices(tags, |tag| tag < 0).into_iter().map(|row| row as usize) {
                            found[row / 64] |= u64::from(stored(texts, row) == wanted) << (row % 64);
                        }
                    }
                }
            }
            Test::Words(_) | Test::Same(_) | Test::IsNull | Test::Not(_) | Test::OrNull(_) => {
                return Err(Error::Mismatch);
            }
            Test::Octets { prefix, tags: (first, last) } => {
                mark(&mut found, tags, |tag| (*first <= tag) & (tag <= *last));
                let (first_ipv4, mut text) = (*FIRST_IPV4, String::new());
                for row in indices(tags, |tag| (tag < first_ipv4) & (tag != IPV6.tag())) {
                    text.clear();
                    stored(texts, row as usize).write(labels, &mut text)?;
                    found[row as usize / 64] |= u64::from(text.starts_with(prefix)) << (row % 64);
                }
            }
            &Test::Inside(network, how) => {
                if let Some((first, last)) = ipv4_tags(network, how) {
                    mark(&mut found, tags, |tag| (first <= tag) & (tag <= last));
                }
                let (first_ipv4, mut text) = (*FIRST_IPV4, String::new());
                for row in indices(tags, |tag| tag < first_ipv4).into_iter().map(|row| row as usize) {
                    let inside = match stored(texts, row) {
                        TextKey::Ipv6(octets) => Address(IpAddr::from(octets).into()).is_inside(network, how),
                        other => {
                            text.clear();
                            other.write(labels, &mut text)?;
                            is_inside(&text, network, how)
                        }
                    };
                    found[row / 64] |= u64::from(inside) << (row % 64);
                }
            }
            Test::Contains(text) => mark_containing(&mut found, texts, labels, text)?,
            Test::Texts { addresses, others, ipv6 } => {
                let text =
                    |tag: u32| tag.checked_sub(1).and_then(|label| labels.text(label)).unwrap_or_default();
                let known: Vec<bool> =
                    (0..=labels.len() as u32).map(|tag| others.contains(text(tag).as_bytes())).collect();
                for row in 0..tags.len() {
                    let is_listed = match stored(texts, row) {
                        TextKey::Tag(tag) => {
                            known.get(tag as usize).copied().unwrap_or_else(|| addresses.contains(&tag))
                        }
                        TextKey::Ipv6(octets) => ipv6.contains(&octets),
                        TextKey::Opaque(bytes) => others.contains(bytes),
                    };
                    found[row / 64] |= u64::from(is_listed) << (row % 64);
                }
            }
            Test::Within(subnet) => {
                let first_ipv4 = *FIRST_IPV4;
                if let Some((first, last)) = subnet.ipv4() {
                    // Whatever parses as an IPv4 address is stored as one.
                    let wanted = first_ipv4 + i64::from(first)..=first_ipv4 + i64::from(last);
                    mark(&mut found, tags, |tag| (*wanted.start() <= tag) & (tag <= *wanted.end()));
                } else {
                    let mut text = String::new();
                    for row in indices(tags, |tag| tag < first_ipv4).into_iter().map(|row| row as usize) {
                        let within = match stored(texts, row) {
                            TextKey::Ipv6(octets) => subnet.contains(octets.into()),
                            other => {
                                text.clear();
                                other.write(labels, &mut text)?;
                                subnet.contains_text(&text)
                            }
                        };
                        found[row / 64] |= u64::from(within) << (row % 64);
                    }
                }
            }
        }
        Ok(BooleanArray::new(BooleanBuffer::new(found.into(), 0, tags.len()), texts.nulls().cloned()))
    }
}

impl Test {
    fn of(expr: &Expr) -> Option<(ColumnId, Self)> {
        let (Node::Apply(op, _), [subject, constants @ ..]) = (&expr.node, expr.operands()) else {
            return None;
        };
        let is_null = |item: &Expr| item.node == Node::Literal(Literal::Null);
        if *op == Op::In && subject.unwidened().as_column().is_some() && constants.iter().any(is_null) {
            let others = [subject].into_iter().chain(constants.iter().filter(|item| !is_null(item)));
            let (column, test) = Self::of(&Expr::apply(expr.ty, Op::In, others.cloned().collect()))?;
            return Some((column, Self::OrNull(test.into())));
        }
        let source = subject.unwidened();
        if let (Op::Compare(Comparison::Greater | Comparison::NotEqual), [zero]) = (op, constants)
            && let (Some(("strpos", [text, wanted])), Some(0)) = (source.as_call(), zero.as_number())
        {
            let wanted = wanted.as_text().filter(|wanted| !wanted.is_empty())?;
            return Some((text.as_column().filter(|id| id.0 < STAND_INS)?, Self::Contains(wanted.into())));
        }
        let column = source.as_column().filter(|id| id.0 < STAND_INS)?;
        if source.ty == ValueType::Varchar {
            match (op, constants) {
                (Op::IsNull, []) => return Some((column, Self::IsNull)),
                (&Op::Compare(how @ (Comparison::Equal | Comparison::NotEqual)), [other]) => {
                    let is_stored = |id: &ColumnId| id.0 < STAND_INS && other.ty == source.ty;
                    let constant = || Some(Self::OneOf(vec![other.as_text()?.to_owned()]));
                    let equal = other.as_column().filter(is_stored).map(Self::Same).or_else(constant)?;
                    return Some((
                        column,
                        if how == Comparison::Equal { equal } else { Self::Not(equal.into()) },
                    ));
                }
                _ => {}
            }
        }
        // A time column may come as runs.
        if *op == Op::In
            && constants.len() > MOST_CONSTANTS
            && source.ty.is_integer_like()
            && source.ty != ValueType::Timestamp
            && source.ty.scale() == subject.ty.scale()
        {
            let numbers: Vec<i128> = constants.iter().map(Expr::as_number).collect::<Option<_>>()?;
            return Some((
                column,
                Self::Words(WordSet::new(numbers.into_iter().filter_map(|number| number.try_into().ok()))),
            ));
        }
        let constants: Vec<_> =
            constants.iter().map(|each| each.as_text().map(str::to_owned)).collect::<Option<_>>()?;
        let test = match op {
            Op::In if (1..=MOST_CONSTANTS).contains(&constants.len()) => Self::OneOf(constants),
            Op::In if subject.ty == ValueType::Varchar => {
                let (mut addresses, mut others, mut ipv6) = (HashSet::new(), HashSet::new(), HashSet::new());
                for constant in &constants {
                    match TextKey::of(constant, &Dictionary::default()) {
                        TextKey::Tag(tag @ 1..) => addresses.insert(tag),
                        TextKey::Ipv6(octets) => ipv6.insert(octets),
                        _ => others.insert(constant.as_bytes().into()),
                    };
                }
                Self::Texts { addresses, others, ipv6 }
            }
            Op::Like { ignore_case: false } => {
                let start = constants.first()?.strip_suffix('%')?;
                let Some(text) = start.strip_prefix('%') else { return Some((column, Self::octets(start)?)) };
                let is_plain = !text.is_empty() && !text.contains(['%', '_', '\\']);
                is_plain.then(|| Self::Contains(text.to_owned()))?
            }
            Op::Call(name) if name == Subnet::FUNCTION => Self::Within(constants.first()?.parse().ok()?),
            Op::Call(name) if subject.ty == ValueType::Varchar => {
                let how = Inside::of_operator(name)?;
                Self::Inside(Address::from_held(constants.first()?).ok()?, how)
            }
            _ => return None,
        };
        Some((column, test))
    }

    fn octets(prefix: &str) -> Option<Self> {
        let missing = 4usize.checked_sub(prefix.matches('.').count()).filter(|_| prefix.ends_with('.'))?;
        // Only a prefix in the printed form makes an address, so these are just the addresses that have it.
        let tag = |octet| {
            let address = format!("{prefix}{}", vec![octet; missing].join("."));
            let key = TextKey::of(&address, &Dictionary::default());
            key.ipv4().map(|_| key.tag())
        };
        Some(Self::Octets { prefix: prefix.to_owned(), tags: (tag("0")?, tag("255")?) })
    }
}

/// The first and the last tag of the IPv4 addresses inside a network, if there are any.
fn ipv4_tags(network: Address, how: Inside) -> Option<(i64, i64)> {
    let IpNet::V4(v4) = network.0 else { return None };
    let tag = |address: Ipv4Addr| *FIRST_IPV4 + i64::from(address.to_bits());
    (how == Inside::OrEqual || v4.prefix_len() < 32).then(|| (tag(v4.network()), tag(v4.broadcast())))
}

/// An IPv4 address is always its own tag. Anything else may be a label in one column and not in the other.
fn are_same(columns: [ColumnId; 2], batch: &Batch, table: &Table) -> Result<BooleanArray> {
    let (Values::Texts(left), Values::Texts(right)) = (batch.values(columns[0])?, batch.values(columns[1])?)
    else {
        return Err(Error::Mismatch);
    };
    let (first_ipv4, mut found) = (*FIRST_IPV4, vec![0; batch.rows.div_ceil(64)]);
    let pairs = || left.tags().iter().zip(right.tags());
    mark(&mut found, &Vec::from_iter(pairs().map(|(&a, &b)| if a == b { a } else { 0 })), |tag| {
        tag >= first_ipv4
    });
    let greater = Vec::from_iter(pairs().map(|(&a, &b)| a.max(b)));
    let mut printed = [String::new(), String::new()];
    for row in indices(&greater, |tag| tag < first_ipv4).into_iter().map(|row| row as usize) {
        let keys = [left, right].map(|texts| stored(texts, row));
        let is_same = if keys.iter().all(|key| key.tag() < 0) {
            keys[0] == keys[1]
        } else {
            for ((key, column), text) in keys.into_iter().zip(columns).zip(&mut printed) {
                text.clear();
                key.write(table.labels.of(column), text)?;
            }
            printed[0] == printed[1]
        };
        found[row / 64] |= u64::from(is_same) << (row % 64);
    }
    Ok(BooleanArray::new(
        BooleanBuffer::new(found.into(), 0, batch.rows),
        NullBuffer::union(left.nulls(), right.nulls()),
    ))
}

fn mark_containing(bits: &mut [u64], texts: &Texts, labels: &Dictionary, wanted: &str) -> Result<()> {
    let finder = Finder::new(wanted);
    let find = |bytes: &[u8]| finder.find(bytes).map(|start| start..start + wanted.len());
    texts.search(find, |row| bits[row / 64] |= 1 << (row % 64));

    let (mut printed, mut by_tag) = (String::new(), vec![None; labels.len() + 1]);
    let mut contains = |key: TextKey| {
        printed.clear();
        key.write(labels, &mut printed).map(|()| finder.find(printed.as_bytes()).is_some())
    };
    // Most of what is sought is in every address of a family, or in none.
    let in_every = |digits: &[u8], always| {
        (wanted == always)
            .then_some(true)
            .or((!wanted.bytes().all(|byte| digits.contains(&byte))).then_some(false))
    };
    let (in_ipv4, in_ipv6) = (in_every(b"0123456789.", "."), in_every(b"0123456789abcdef:.", ":"));
    let (tags, first_ipv4, ipv6) = (texts.tags(), *FIRST_IPV4, IPV6.tag());
    let [all_ipv4, all_ipv6] = [in_ipv4, in_ipv6].map(|found| found == Some(true));
    let [some_ipv4, some_ipv6] = [in_ipv4, in_ipv6].map(|found| found.is_none());
    mark(bits, tags, |tag| all_ipv4 & (tag >= first_ipv4) | all_ipv6 & (tag == ipv6));
    let is_open = |tag| (tag >= 0) & (some_ipv4 | (tag < first_ipv4)) | some_ipv6 & (tag == ipv6);
    for row in indices(tags, is_open).into_iter().map(|row| row as usize) {
        let tag = tags[row];
        // Only an IPv4 address within an IPv6 one is printed with dots.
        let is_dotless = |octets| Ipv6Addr::from(octets).to_ipv4_mapped().is_none();
        if tag == ipv6
            && wanted.contains('.')
            && matches!(stored(texts, row), TextKey::Ipv6(it) if is_dotless(it))
        {
            continue;
        }
        let found = match by_tag.get_mut(tag as usize) {
            Some(Some(known)) => *known,
            Some(unknown) => *unknown.insert(contains(TextKey::Tag(tag))?),
            None => contains(stored(texts, row))?,
        };
        bits[row / 64] |= u64::from(found) << (row % 64);
    }
    Ok(())
}

fn mark(bits: &mut [u64], tags: &[i64], test: impl Fn(i64) -> bool) {
    bits.iter_mut().zip(pack::bits_where(tags, test)).for_each(|(bits, more)| *bits |= more);
}

//! The scalar functions, and the operators on times: the one list of what a query may call.
//!
//! Each is written here to PostgreSQL's meaning, and `tests/test_scalars.py` compares every overload with a real
//! PostgreSQL. DataFusion's functions of the same names differ in too many corners, so none of them is ever run.

mod addresses;
mod buckets;
mod compiled;
mod fields;
mod former;
mod from_char;
mod kernel;
mod number_text;
mod numbers;
mod numerics;
mod regex;
mod strings;
mod times;
mod to_char;
mod width_bucket;
mod zoned;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use arrow::array::ArrayRef;

pub use self::addresses::is_inside;
use self::buckets::BUCKET_ORIGIN;
pub use self::fields::field_has_fraction;
use self::fields::fixed_width;
use self::kernel::{Call, Overload, Parameter};
pub(super) use self::strings::lower_case;
use self::times::stride_micros;
pub(crate) use self::to_char::grain_of_pattern;
pub use self::zoned::came_with_version_4;
use crate::evaluate::Value;
use crate::{Comparison, Error, Expr, Op, Result, ValueType};

/// The overloads of each name. The first that fits is taken, so those that lose least come first.
static OVERLOADS: LazyLock<BTreeMap<&str, Vec<&Overload>>> = LazyLock::new(|| {
    let lists = [
        numerics::ALL,
        numerics::IN_FULL,
        numbers::ALL,
        width_bucket::ALL,
        strings::ALL,
        strings::LOWER,
        strings::JOINING,
        regex::ALL,
        addresses::ALL,
        times::ALL,
        fields::DATE_PART,
        fields::EXTRACT,
        fields::TRUNCATE,
        buckets::ALL,
        to_char::ALL,
        number_text::ALL,
        from_char::ALL,
        former::ALL,
        zoned::ALL,
    ];
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for overload in lists.into_iter().flatten() {
        by_name.entry(overload.name).or_default().push(overload);
    }
    by_name
});

/// Other names of a function, each beside its own.
pub const ALIASES: [(&str, &str); 6] = [
    ("ceiling", "ceil"),
    ("char_length", "length"),
    ("character_length", "length"),
    ("pow", "power"),
    ("trim", "btrim"),
    ("varchar", "left"),
];

/// These give one of their operands, of whatever type. They are operations of the evaluator.
const CHOICES: [(&str, Op); 5] = [
    ("coalesce", Op::Coalesce),
    ("greatest", Op::Extreme(Comparison::Greater)),
    ("least", Op::Extreme(Comparison::Less)),
    ("nullif", Op::NullIf),
    ("nvl", Op::Coalesce),
];

/// How SQL spells the function that a call names.
pub fn written_name(name: &str) -> &str {
    name.strip_suffix(" in full").unwrap_or(name)
}

fn written_names() -> impl Iterator<Item = &'static str> {
    OVERLOADS.keys().copied().filter(|&name| written_name(name) == name)
}

/// Every name that [`bind`] knows.
pub fn names() -> impl Iterator<Item = &'static str> {
    written_names().chain(CHOICES.map(|(name, _)| name))
}

/// Every overload of every name and alias, for people, as in `round(DECIMAL, INTEGER)`.
pub fn signatures() -> impl Iterator<Item = String> {
    let is_offered = |name: &&str| former::ALL.iter().chain(zoned::ALL).all(|hidden| hidden.name != *name);
    let names = written_names().filter(is_offered).map(|name| (name, name)).chain(ALIASES);
    let ours = names.flat_map(|(name, of)| {
        OVERLOADS[of].iter().map(move |overload| {
            let parameters: Vec<_> = overload.parameters.iter().map(ToString::to_string).collect();
            format!("{name}({})", parameters.join(", "))
        })
    });
    let choices = CHOICES.map(|(name, _)| format!("{name}(ALIKE...)"));
    ours.chain(choices)
}

/// A call of the overload that fits the operands, which are cast to its parameters.
pub fn bind(name: &str, operands: Vec<Expr>) -> Result<Expr> {
    if let Some((_, op)) = CHOICES.into_iter().find(|(choice, _)| *choice == name) {
        return choice(name, op, operands);
    }
    if let ("substring", [_, from, count]) = (name, &operands[..]) {
        // Two strings are a pattern and its escape, and not numbers in quotes.
        return match [from.ty, count.ty] {
            [ValueType::Varchar, ValueType::Varchar] => {
                Err(Error::Unsupported("substring by a pattern of SIMILAR TO".into()))
            }
            _ => bind("substr", operands),
        };
    }
    let (overload, types) = resolve(name, &operands)?;
    let operands: Vec<_> =
        operands.into_iter().zip(types).map(|(operand, ty)| operand.cast(ty).folded()).collect();
    let ty = (overload.result)(&operands);
    let in_full =
        numerics::IN_FULL.iter().find(|it| ty == ValueType::Numeric && written_name(it.name) == name);
    Ok(Expr::apply(ty, Op::Call(in_full.map_or(name, |it| it.name).to_owned()), operands))
}

/// `date_trunc`, `date_bin` and `time_bucket` by a fixed length of time, which is plain arithmetic.
pub fn as_floor(name: &str, call: &Expr) -> Option<Expr> {
    let (time, (width, origin)) = match (name, call.operands()) {
        ("date_trunc", [unit, time]) => (time, fixed_width(unit.as_text()?.parse().ok()?)?),
        ("date_bin" | "time_bucket", [stride, time, origin @ ..]) => {
            let width = stride_micros(stride.as_interval()?).ok()?;
            let origin = match origin {
                [] if name == "date_bin" => 0,
                [] => BUCKET_ORIGIN,
                [shift] if let Some(shift) = shift.as_interval().filter(|shift| shift.months == 0) => {
                    shift.after(BUCKET_ORIGIN).ok()?
                }
                _ => origin[0].as_number()?.try_into().ok()?,
            };
            (time, (width, origin))
        }
        _ => return None,
    };
    let floor = Op::Floor { width, origin: origin.rem_euclid(width) };
    (time.ty == ValueType::Timestamp).then(|| Expr::apply(time.ty, floor, vec![time.clone()]))
}

/// What an argument should be sent as, if nothing else is known of it. Where overloads differ, it is the type that
/// loses no fraction. `None` for text.
pub fn argument_type(name: &str, place: usize, arguments: usize) -> Option<ValueType> {
    if (name, place) == ("to_char", 0) {
        return Some(ValueType::Timestamp);
    }
    let name = if (name, arguments) == ("substring", 3) { "substr" } else { name };
    let overloads = OVERLOADS.get(name)?.iter().filter(|overload| overload.parameters.len() == arguments);
    let taken: Vec<Parameter> = overloads.map(|overload| overload.parameters[place]).collect();
    let preferred = [Parameter::Of(ValueType::Varchar), Parameter::Of(ValueType::Double), Parameter::Decimal];
    match preferred.into_iter().find(|it| taken.contains(it)).or(taken.first().copied())? {
        Parameter::Rest | Parameter::Of(ValueType::Varchar) => None,
        Parameter::Integer => Some(ValueType::Int),
        Parameter::Decimal => Some(ValueType::HUGEINT),
        Parameter::Of(ty) => Some(ty),
    }
}

fn choice(name: &str, op: Op, operands: Vec<Expr>) -> Result<Expr> {
    if operands.is_empty() || op == Op::NullIf && operands.len() != 2 {
        return Err(Error::Invalid(format!("{name} cannot take {} arguments", operands.len())));
    }
    let mut types = operands.iter().filter(|operand| !operand.is_untyped_null()).map(|operand| operand.ty);
    let first = types.next().unwrap_or(ValueType::Boolean);
    let mismatch = || match first {
        ValueType::Time | ValueType::Interval => {
            Error::Unsupported(format!("{name} of {first} and another type"))
        }
        _ => Error::Invalid(format!("the arguments of {name} must have matching types")),
    };
    let ty = types.try_fold(first, ValueType::meet).ok_or_else(mismatch)?;
    let is_date = op == Op::NullIf && operands[0].ty == ValueType::Date;
    let chosen = Expr::apply(ty, op, operands.into_iter().map(|operand| operand.cast(ty).folded()).collect());
    Ok(if is_date { chosen.folded().cast(first) } else { chosen })
}

fn resolve(name: &str, operands: &[Expr]) -> Result<(&'static Overload, Vec<ValueType>)> {
    let overloads = OVERLOADS.get(name).ok_or_else(|| Error::Unsupported(format!("the function {name}")))?;
    // A string stands for a value of another type only if no overload takes it as it is.
    let fitting = |read_strings| {
        overloads
            .iter()
            .filter_map(move |&overload| Some((overload, overload.takes(operands, read_strings)?)))
    };
    // It may then spell a fraction. `to_char` reads it as a time.
    let strings_not_doubles = |(_, types): &(_, Vec<ValueType>)| {
        let read = operands.iter().zip(types).filter(|(operand, _)| operand.ty == ValueType::Varchar);
        read.filter(|(_, ty)| **ty != ValueType::Double || name == "to_char").count()
    };
    fitting(false).next().or_else(|| fitting(true).min_by_key(strings_not_doubles)).ok_or_else(|| {
        let types: Vec<_> = operands.iter().map(|operand| operand.ty.to_string()).collect();
        Error::Unsupported(match &types[..] {
            [left, right] if !name.starts_with(char::is_alphabetic) => format!("{left} {name} {right}"),
            _ => format!("the function {name}({})", types.join(", ")),
        })
    })
}

impl Overload {
    /// The types in which it takes these operands, if it does.
    fn takes(&self, operands: &[Expr], read_strings: bool) -> Option<Vec<ValueType>> {
        let rest = self.parameters.last().filter(|&&last| last == Parameter::Rest);
        let fixed = self.parameters.len();
        if operands.len() < fixed || operands.len() > fixed && rest.is_none() {
            return None;
        }
        // Decimals keep their own overloads, where there are any.
        let needs_numeric = self.parameters.contains(&Parameter::Of(ValueType::Numeric))
            && !matches!(self.name, "/" | "trim_scale");
        if needs_numeric && operands.iter().all(|operand| operand.ty != ValueType::Numeric) {
            return None;
        }
        let parameters = self.parameters.iter().chain(rest.into_iter().cycle());
        parameters.zip(operands).map(|(parameter, operand)| parameter.takes(operand, read_strings)).collect()
    }
}

impl Parameter {
    fn takes(self, operand: &Expr, read_strings: bool) -> Option<ValueType> {
        use ValueType as T;
        let is_open = operand.is_untyped_null() || read_strings && operand.ty == T::Varchar;
        match (self, operand.ty) {
            (Self::Rest, ty) => Some(ty),
            (Self::Integer, ty) if ty.is_integer() => Some(ty),
            (Self::Integer, ty) if ty == T::HUGEINT || is_open => Some(T::BigInt),
            (Self::Decimal, ty @ T::Decimal { .. }) => Some(ty),
            (Self::Decimal, ty) if ty.is_integer() || operand.is_untyped_null() => Some(T::HUGEINT),
            (Self::Of(T::Numeric), ty) if ty.is_exact() => Some(ty),
            (Self::Of(T::Double), ty) if ty.is_exact() => Some(T::Double),
            (Self::Of(T::Timestamp), T::Date) => Some(T::Timestamp),
            (Self::Of(T::Inet), T::Cidr) => Some(T::Cidr),
            (Self::Of(wanted), ty) if ty == wanted || is_open => Some(wanted),
            _ => None,
        }
    }
}

/// Runs a call that [`bind`] made. It may have come from another peer, so its types are checked again.
pub(super) fn call(
    name: &str,
    ty: ValueType,
    operands: &[Expr],
    values: &[Value],
    rows: usize,
) -> Result<ArrayRef> {
    let (overload, _) = resolve(name, operands)?;
    if overload.parameters.first() == Some(&Parameter::Of(ValueType::Numeric))
        && let Some(numbers) = crate::numeric::quick::call(name, ty, values)
    {
        return Ok(numbers);
    }
    (overload.kernel)(&Call { operands, values, rows, ty })
}

//! An append's column, read as words where it lies. A copy would take eight bytes a row, however narrow the rows are.

use arrow::array::{Array, AsArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float64Type, Int16Type, Int32Type, Int64Type, TimestampMicrosecondType,
};

use crate::{Column, Error, Type};

pub(crate) struct Words<'a> {
    values: Native<'a>,
    nulls: Option<&'a NullBuffer>,
}

enum Native<'a> {
    Bits(&'a BooleanBuffer),
    Short(&'a [i16]),
    Half(&'a [i32]),
    Whole(&'a [i64]),
    Decimal(&'a [i128]),
}

impl<'a> Words<'a> {
    /// `None` for strings. It refuses what the column may not hold.
    pub fn of(column: &Column, array: &'a dyn Array) -> Result<Option<Self>, Error> {
        if *array.data_type() != column.ty.arrow() {
            return Err(Error::WrongColumns);
        }
        if array.null_count() > 0 && !column.nullable {
            return Err(Error::NullValue(column.name.clone()));
        }
        let values = match column.ty {
            Type::Varchar => return Ok(None),
            Type::Boolean => Native::Bits(array.as_boolean().values()),
            Type::SmallInt => Native::Short(array.as_primitive::<Int16Type>().values()),
            Type::Int => Native::Half(array.as_primitive::<Int32Type>().values()),
            Type::Date => Native::Half(array.as_primitive::<Date32Type>().values()),
            Type::BigInt => Native::Whole(array.as_primitive::<Int64Type>().values()),
            Type::Timestamp | Type::TimestampTz => {
                Native::Whole(array.as_primitive::<TimestampMicrosecondType>().values())
            }
            Type::Double => Native::Whole(bytemuck::cast_slice(array.as_primitive::<Float64Type>().values())),
            Type::Decimal { precision, .. } => {
                let decimals = array.as_primitive::<Decimal128Type>();
                let fit = decimals.validate_decimal_precision(precision);
                fit.map_err(|_| Error::OutOfRange(column.name.clone()))?;
                Native::Decimal(decimals.values())
            }
        };
        Ok(Some(Words { values, nulls: array.nulls() }))
    }

    /// As [`crate::Values::word`].
    #[inline(always)]
    pub fn get(&self, row: usize) -> Option<i64> {
        self.nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| match self.values {
            Native::Bits(bits) => bits.value(row).into(),
            Native::Short(values) => values[row].into(),
            Native::Half(values) => values[row].into(),
            Native::Whole(values) => values[row],
            Native::Decimal(values) => values[row] as i64,
        })
    }

    /// NULL is 0.
    #[inline(always)]
    pub fn stored(&self, row: usize) -> i64 {
        self.get(row).unwrap_or(0)
    }
}

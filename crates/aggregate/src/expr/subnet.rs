//! `in_subnet(address, '10.0.0.0/8')`, for IPv4 and IPv6. Text that is no address is in no subnet.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use crate::{Error, Result};

pub(crate) struct Subnet(RangeInclusive<IpAddr>);

impl Subnet {
    pub const FUNCTION: &str = "in_subnet";

    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address)
    }

    pub fn ipv4(&self) -> Option<(u32, u32)> {
        let (IpAddr::V4(first), IpAddr::V4(last)) = (self.0.start(), self.0.end()) else { return None };
        Some((first.to_bits(), last.to_bits()))
    }

    pub fn contains_text(&self, text: &str) -> bool {
        text.parse().is_ok_and(|address| self.contains(address))
    }
}

impl FromStr for Subnet {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let invalid =
            || Error::Invalid(format!("'{text}' is not a subnet such as '10.0.0.0/8' or '2001:db8::/32'"));
        let (address, prefix) =
            text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        let address: IpAddr = address.parse().map_err(|_| invalid())?;
        let width = if address.is_ipv4() { 32 } else { 128 };
        let prefix = prefix.map_or(Some(width), |bits| bits.parse().ok()).filter(|&bits| bits <= width);
        let hosts = u128::MAX.unbounded_shr(128 - width + prefix.ok_or_else(invalid)?);
        Ok(Self(match address {
            IpAddr::V4(v4) => {
                let (bits, hosts) = (v4.to_bits(), hosts as u32);
                IpAddr::V4((bits & !hosts).into())..=IpAddr::V4((bits | hosts).into())
            }
            IpAddr::V6(v6) => {
                IpAddr::V6((v6.to_bits() & !hosts).into())..=IpAddr::V6((v6.to_bits() | hosts).into())
            }
        }))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct InSubnet(Signature);

impl InSubnet {
    pub fn new() -> Self {
        Self(Signature::exact(vec![DataType::Utf8; 2], Volatility::Immutable))
    }
}

impl ScalarUDFImpl for InSubnet {
    fn name(&self) -> &str {
        Subnet::FUNCTION
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::error::Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion::error::Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(&call.args)?;
        let pairs = arrays[0].as_string::<i32>().iter().zip(arrays[1].as_string::<i32>());
        let tests = pairs.map(|(address, subnet)| {
            address
                .zip(subnet)
                .map(|(address, subnet)| Ok(subnet.parse::<Subnet>()?.contains_text(address)))
                .transpose()
        });
        Ok(ColumnarValue::Array(Arc::new(tests.collect::<Result<BooleanArray>>()?)))
    }
}

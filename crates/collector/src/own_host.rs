//! The name under which a sender on the peer's own machine is stored.
//!
//! Every switch that sends to its own peer has the same loopback address. Its peer's advertised host tells them apart.
//! `allow`, the given rates and the templates still go by the address that a message came from.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// `None` if the advertised host is one that every machine has, as in `shardcount dev`. It would tell no senders apart,
/// and would merge those that have loopback addresses of their own.
pub struct OwnHost(Option<String>);

impl OwnHost {
    /// `advertised` is a host and a port.
    pub fn of(advertised: &str) -> Self {
        let host = advertised.rsplit_once(':').map_or(advertised, |(host, _)| host).trim_matches(['[', ']']);
        Self(match host.parse().map(|address: IpAddr| address.to_canonical()) {
            Ok(IpAddr::V4(Ipv4Addr::LOCALHOST | Ipv4Addr::UNSPECIFIED)) => None,
            Ok(IpAddr::V6(Ipv6Addr::LOCALHOST | Ipv6Addr::UNSPECIFIED)) => None,
            Ok(address) => Some(address.to_string()),
            Err(_) => (!host.eq_ignore_ascii_case("localhost")).then(|| host.into()),
        })
    }

    pub fn name_of(&self, sender: IpAddr) -> String {
        self.0.as_ref().filter(|_| sender.is_loopback()).map_or_else(|| sender.to_string(), String::clone)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_on_loopback_gets_a_host_that_names_a_machine() {
        for (advertised, sender, stored) in [
            ("192.0.2.7:7402", "127.0.0.1", "192.0.2.7"),
            ("192.0.2.7:7402", "127.0.1.1", "192.0.2.7"),
            ("192.0.2.7:7402", "192.0.2.9", "192.0.2.9"),
            ("[2001:db8:0::7]:7402", "::1", "2001:db8::7"),
            ("sw7.example.net:7402", "127.0.0.1", "sw7.example.net"),
            ("127.0.7.1:7402", "127.0.0.1", "127.0.7.1"),
            ("127.0.0.1:7402", "127.1.0.9", "127.1.0.9"),
            ("localhost:7402", "127.1.0.9", "127.1.0.9"),
        ] {
            assert_eq!(OwnHost::of(advertised).name_of(sender.parse().unwrap()), stored, "{advertised}");
        }
    }
}

//! Proof that a client has received a probe's answer at its address. With it, a server may answer
//! a first flight with more than three times its size, which saves a download one round trip.

use std::{net::IpAddr, time::Instant};

use aws_lc_rs::constant_time::verify_slices_are_equal;

/// A token is valid in its period and the next.
const PERIOD_SECONDS: u64 = 60;

pub(crate) type AddressToken = [u8; 8];

/// A token, and the packets that the server may send before the client has confirmed the handshake.
#[derive(Clone, Copy)]
pub(crate) struct AnswerPermit {
    pub token: AddressToken,
    pub packet_count: u8,
}

pub(super) struct TokenIssuer {
    key: zeroize::Zeroizing<[u8; 32]>,
    start_time: Instant,
}

impl TokenIssuer {
    pub fn new() -> Self {
        let mut key = zeroize::Zeroizing::new([0; 32]);
        getrandom::fill(&mut *key).expect("the operating system provides random bytes");
        Self {
            key,
            start_time: Instant::now(),
        }
    }

    pub fn issue_token(&self, ip: IpAddr) -> AddressToken {
        self.compute_token(ip, self.get_period())
    }

    pub fn is_valid(&self, token: &[u8], ip: IpAddr) -> bool {
        let period = self.get_period();
        let expected =
            [period, period.saturating_sub(1)].map(|period| self.compute_token(ip, period));
        expected
            .iter()
            .any(|expected| verify_slices_are_equal(expected, token).is_ok())
    }

    fn get_period(&self) -> u64 {
        self.start_time.elapsed().as_secs() / PERIOD_SECONDS
    }

    fn compute_token(&self, ip: IpAddr, period: u64) -> AddressToken {
        let hash = blake3::keyed_hash(&self.key, format!("{period} {ip}").as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

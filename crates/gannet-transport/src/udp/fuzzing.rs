//! Fuzz targets for the UDP protocol.

use std::time::Duration;

use super::{
    flow::{Flow, FlowError, MAX_DATAGRAM_BYTES, Packet, Role},
    packet::{PROLOGUE, PacketCipher},
};
use crate::{
    Identity,
    noise::{Initiator, Responder},
};

/// Gives `input` as a datagram to a client and a server in the middle of their handshake.
pub fn fuzz_datagram(input: &[u8]) {
    let identity = Identity::from_seed(&[1; 32]);
    let pin = identity.get_peer_key();
    let (initiator, request, early_key) =
        Initiator::start(&identity, pin, PROLOGUE).expect("the pin is valid");
    let accepted = Responder::new(identity)
        .accept(&request, PROLOGUE)
        .expect("the request is authentic");
    for mut cipher in [
        PacketCipher::for_client([0; 8], pin, initiator, request, early_key),
        PacketCipher::for_server([0; 8], accepted),
    ] {
        let outcome = cipher.open(input.into(), Duration::ZERO);
        assert!(
            !matches!(outcome, Ok(Some(_))),
            "a forged datagram was accepted"
        );
    }
}

/// Runs a flow against a script of decrypted packets, reads, writes and waits.
pub fn fuzz_flow(input: &[u8]) {
    for role in [Role::Client, Role::Server] {
        // A rejection is the correct outcome for most scripts.
        let _ = run_script(Flow::new(role), input);
    }
}

fn run_script(mut flow: Flow, mut script: &[u8]) -> Result<(), FlowError> {
    let (mut now, mut number) = (Duration::ZERO, 0u64);
    while let Some((&[action, argument], remainder)) = script.split_first_chunk() {
        script = remainder;
        match action % 8 {
            0 => now += Duration::from_micros(u64::from(argument).pow(3)),
            1 => drop(flow.write(&vec![0; 64 * usize::from(argument)][..])),
            2 => drop(flow.read(&mut vec![0; usize::from(argument)])),
            3 if argument == 0 => flow.validate_address(),
            3 => flow.flush(),
            4 => number = number.saturating_add_signed((argument as i8).into()),
            _ => {
                let plaintext;
                (plaintext, script) = script.split_at(script.len().min(argument.into()));
                flow.handle_packet(Packet {
                    number,
                    plaintext: plaintext.to_vec().into(),
                    size: plaintext.len() + 4 * usize::from(action),
                    arrival_time: now,
                })?;
                number += 1;
            }
        }
        let mut plaintext = Vec::new();
        while flow.poll_packet(now, 0, &mut plaintext)? {
            assert!(plaintext.len() <= MAX_DATAGRAM_BYTES);
            plaintext.clear();
        }
        assert!(flow.get_deadline() > now, "the task would spin");
    }
    Ok(())
}

//! Times here are virtual, so they are exact and do not depend on the machine.

use std::time::Duration;

use gannet_link::LinkParameters;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{simulation::Scenario, *};

fn create_link(rtt_ms: u64, bandwidth_kbit_s: [u64; 2], loss_fraction: f64) -> LinkParameters {
    LinkParameters::for_site(
        Duration::from_millis(rtt_ms),
        bandwidth_kbit_s,
        loss_fraction,
    )
}

fn draw_log_uniform(random: &mut ChaCha8Rng, min: f64, max: f64) -> f64 {
    min * (max / min).powf(random.random())
}

/// Returns the plaintext of each packet that `flow` sends until `end_time` if nothing arrives.
fn collect_packets(flow: &mut Flow, end_time: Duration) -> Vec<Vec<u8>> {
    let (mut now, mut packets) = (Duration::ZERO, Vec::new());
    while now <= end_time {
        let mut plaintext = Vec::new();
        match flow.poll_packet(now, 0, &mut plaintext) {
            Ok(true) => packets.push(plaintext),
            Ok(false) => now = flow.get_deadline(),
            Err(_) => break,
        }
    }
    packets
}

fn deliver_plaintext(flow: &mut Flow, number: u64, plaintext: Vec<u8>) -> Result<(), FlowError> {
    flow.handle_packet(Packet {
        number,
        size: plaintext.len(),
        plaintext: plaintext.into(),
        arrival_time: Duration::ZERO,
    })
}

fn deliver_body(flow: &mut Flow, number: u64, body: Body) -> Result<(), FlowError> {
    let mut plaintext = Vec::new();
    Frame::new(None, body).encode(&mut plaintext);
    deliver_plaintext(flow, number, plaintext)
}

fn create_stream_body(offset: u64, length: usize, is_final: bool) -> Body {
    Body::Stream {
        offset,
        bytes: vec![7; length].into(),
        is_final,
    }
}

#[test]
fn every_byte_arrives_despite_loss_reordering_duplication_outages_and_slow_readers() {
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut draw = |min, max| draw_log_uniform(&mut random, min, max);
        let bandwidth = [draw(300.0, 1e6) as u64, draw(300.0, 1e6) as u64];
        let link = create_link(draw(1.0, 1500.0) as u64, bandwidth, draw(0.001, 0.3));
        let upload_bytes = vec![draw(1.0, 1e6) as usize; draw(1.0, 4.0) as usize];
        let outage_start = Duration::from_secs_f64(draw(0.001, 10.0));
        let scenario = Scenario {
            disorder_fraction: draw(0.0001, 0.3),
            outage: outage_start..outage_start + Duration::from_secs_f64(draw(0.001, 30.0)),
            read_rate: draw(1e5, 1e10),
            ..Scenario::new(link, seed, &upload_bytes, draw(1.0, 1e6) as usize)
        };
        assert_eq!(scenario.run().err(), None, "{scenario:?}");
    }
}

#[test]
fn path_with_a_small_mtu_carries_the_stream() {
    let link = create_link(100, [5000, 5000], 0.01);
    for (seed, byte_count) in (0..).zip([300, 700, 3000, 1_000_000]) {
        for (mtu, max_round_count) in [(1260, 1), (576, 40)] {
            let scenario = Scenario {
                mtu,
                ..Scenario::new(link, seed, &[byte_count], byte_count)
            };
            let time = scenario.run().unwrap().completion_times[0];
            let limit = scenario.compute_floor().mul_f64(1.3) + max_round_count * link.rtt;
            assert!(time < limit, "{time:?} for {scenario:?}");
        }
    }
}

#[test]
fn outage_longer_than_the_idle_timeout_ends_the_flow() {
    let scenario = Scenario {
        outage: Duration::from_secs(1)..Duration::from_secs(1) + 2 * IDLE_TIMEOUT,
        ..Scenario::new(create_link(100, [1000, 1000], 0.0), 1, &[0], 1_000_000)
    };
    assert_eq!(scenario.run().err(), Some(FlowError::IdleTimeout));
}

#[test]
fn p99_is_within_one_and_a_half_floors_on_lossy_shared_and_long_links() {
    for (site_size, link) in [
        (1, create_link(30, [100_000, 20_000], 0.0)),
        (1, create_link(150, [5000, 1000], 0.01)),
        (4, create_link(50, [80_000, 10_000], 0.005)),
        (8, create_link(650, [2000, 512], 0.005)),
        (1, create_link(800, [704, 352], 0.01)),
    ] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut ratios = Vec::new();
        for seed in 0..400 / site_size {
            let upload_bytes =
                vec![draw_log_uniform(&mut random, 3e3, 1e5) as usize; site_size as usize];
            let download_bytes = draw_log_uniform(&mut random, 2e3, 1e6) as usize;
            let scenario = Scenario::new(link, seed, &upload_bytes, download_bytes);
            let times = scenario.run().unwrap().completion_times.into_iter();
            ratios.extend(times.map(|time| time.div_duration_f64(scenario.compute_floor())));
        }
        ratios.sort_by(f64::total_cmp);
        let p99 = ratios[ratios.len() * 99 / 100];
        assert!(p99 < 1.5, "p99 is {p99} floors on {link:?}");
    }
}

#[test]
fn small_exchange_takes_one_round_trip_and_under_4_kb() {
    let link = create_link(600, [10_000, 10_000], 0.0);
    let outcome = Scenario::new(link, 1, &[0], 0).run().unwrap();
    assert!(outcome.completion_times[0] < link.rtt.mul_f64(1.1));
    assert!(outcome.link.get_counters().sum_wire_bytes() < 4000);
}

#[test]
fn request_of_500_repositories_does_not_wait_for_the_first_answer() {
    let link = create_link(600, [10_000, 10_000], 0.0);
    let outcome = Scenario::new(link, 1, &[11_000], 7500).run().unwrap();
    assert!(
        outcome.completion_times[0] < link.rtt.mul_f64(1.1),
        "{:?}",
        outcome.completion_times
    );
}

#[test]
fn long_upload_fills_the_link_and_keeps_its_queue_short() {
    let scenario = Scenario::new(create_link(150, [5000, 1000], 0.01), 1, &[4_000_000], 0);
    let outcome = scenario.run().unwrap();
    assert!(outcome.completion_times[0] < scenario.compute_floor().mul_f64(1.1));
    assert!(
        outcome.max_late_queue_delay < scenario.link.rtt,
        "{outcome:?}"
    );
}

#[test]
fn link_with_almost_no_buffer_is_filled_without_heavy_loss() {
    let link = LinkParameters {
        queue_delay: Duration::ZERO,
        ..create_link(200, [50_000, 50_000], 0.0)
    };
    let scenario = Scenario::new(link, 1, &[0], 50_000_000);
    let outcome = scenario.run().unwrap();
    assert!(
        outcome.completion_times[0] < scenario.compute_floor().mul_f64(1.3),
        "{outcome:?}"
    );
    assert!(
        outcome.link.get_counters().download.overflow_bytes < 7_000_000,
        "{outcome:?}"
    );
}

#[test]
fn flows_that_share_a_small_buffer_back_off() {
    let link = LinkParameters {
        queue_delay: Duration::ZERO,
        ..create_link(50, [20_000, 20_000], 0.0)
    };
    let scenario = Scenario::new(link, 1, &[3_000_000; 16], 0);
    let outcome = scenario.run().unwrap();
    let counters = outcome.link.get_counters().upload;
    assert!(
        counters.overflow_bytes < counters.wire_bytes / 10,
        "{counters:?}"
    );
    let limit = scenario.compute_floor().mul_f64(1.2);
    assert!(
        outcome.completion_times.iter().all(|time| *time < limit),
        "{outcome:?}"
    );
}

#[test]
fn server_sends_at_most_three_times_what_an_unvalidated_address_sent() {
    for request_bytes in [60, 500, 1232] {
        let mut server = Flow::new(Role::Server);
        deliver_body(
            &mut server,
            0,
            create_stream_body(0, request_bytes - 2, false),
        )
        .unwrap();
        server.write(&[0; 100_000]);
        server.flush();
        let sent_bytes = collect_packets(&mut server, IDLE_TIMEOUT).concat().len();
        assert!(
            (1..=3 * request_bytes).contains(&sent_bytes),
            "{sent_bytes} for {request_bytes}"
        );
    }
}

#[test]
fn padding_and_an_acknowledgement_never_exceed_the_datagram_size() {
    let mut client = Flow::new(Role::Client);
    client.write(&[0]);
    client.flush();
    collect_packets(&mut client, Duration::ZERO);
    for number in 0..32 {
        deliver_body(&mut client, 1000 * number, Body::Ping { padding_bytes: 0 }).unwrap();
    }
    let (mut plaintext, mut sizes) = (Vec::new(), Vec::new());
    while client
        .poll_packet(Duration::from_millis(10), 0, &mut plaintext)
        .unwrap()
    {
        sizes.push(std::mem::take(&mut plaintext).len());
    }
    let largest_size = sizes.into_iter().max().unwrap();
    assert!(
        (1000..=MAX_DATAGRAM_BYTES).contains(&largest_size),
        "{largest_size}"
    );
}

#[test]
fn offsets_beyond_the_window_or_the_end_are_errors() {
    let deliver = |bodies: Vec<Body>| {
        let mut server = Flow::new(Role::Server);
        (0..)
            .zip(bodies)
            .try_for_each(|(number, body)| deliver_body(&mut server, number, body))
    };
    let limit = INITIAL_WINDOW_BYTES;
    assert_eq!(
        deliver(vec![create_stream_body(limit - 1, 1, false)]),
        Ok(())
    );
    assert_eq!(
        deliver(vec![create_stream_body(limit, 1, false)]),
        Err(FlowError::WindowExceeded {
            offset: limit + 1,
            limit
        })
    );
    assert_eq!(
        deliver(vec![
            create_stream_body(0, 5, true),
            create_stream_body(5, 1, false)
        ]),
        Err(FlowError::WindowExceeded {
            offset: 6,
            limit: 5
        })
    );
    assert_eq!(
        deliver(vec![
            create_stream_body(9, 1, false),
            create_stream_body(0, 5, true)
        ]),
        Err(FlowError::InconsistentEnd { offset: 5 })
    );
}

#[test]
fn close_before_the_last_byte_is_not_the_end_of_the_stream() {
    for (final_offset, expected) in [(5, true), (6, false)] {
        let mut flow = Flow::new(Role::Client);
        deliver_body(&mut flow, 0, create_stream_body(0, 5, false)).unwrap();
        assert_eq!(
            deliver_body(&mut flow, 2, Body::Close { final_offset }),
            Err(FlowError::Closed)
        );
        assert_eq!(flow.is_receive_complete(), expected);
    }
}

#[test]
fn client_that_has_ended_its_stream_no_longer_shares_the_link() {
    let mut server = Flow::new(Role::Server);
    server.write(&[0; 100]);
    for (number, is_final) in [(0, false), (1, true)] {
        deliver_body(&mut server, number, create_stream_body(number, 1, is_final)).unwrap();
        assert_eq!(server.get_activity(Duration::ZERO)[0], !is_final);
    }
}

#[test]
fn unanswered_client_accepts_little_beyond_its_first_flight() {
    let (mut client, mut byte_count) = (Flow::new(Role::Client), 0);
    for time_ms in 0..100 {
        byte_count += client.write(&[0; 100_000]);
        while client
            .poll_packet(Duration::from_millis(time_ms), 0, &mut Vec::new())
            .unwrap()
        {}
    }
    assert!((12_000..20_000).contains(&byte_count), "{byte_count}");
}

#[test]
fn mutated_packets_never_cause_a_panic() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut error_count = 0;
    for _ in 0..3000 {
        let mut flows = [Role::Client, Role::Server].map(Flow::new);
        let mut now = Duration::ZERO;
        let mut run_turn = |turn: usize| -> Result<(), FlowError> {
            now += Duration::from_micros(draw_log_uniform(&mut random, 1.0, 1e6) as u64);
            flows.swap(0, 1);
            let [sender, receiver] = &mut flows;
            sender.validate_address();
            sender.read(&mut [0; 3000][..]);
            sender.write(&vec![0; random.random_range(0..3000) * (turn % 3)]);
            sender.flush();
            let mut plaintext = Vec::new();
            while sender.poll_packet(now, 0, &mut plaintext)? {
                if random.random_bool(0.2) {
                    let index = random.random_range(0..plaintext.len().min(24));
                    let bytes = [
                        [random.random()].as_slice(),
                        &[0xff; 6][..random.random_range(0..2) * 6],
                    ]
                    .concat();
                    plaintext.splice(index..=index, bytes.into_iter().rev());
                }
                let packet = Packet {
                    number: sender.get_next_packet_number() - 1,
                    size: plaintext.len(),
                    plaintext: std::mem::take(&mut plaintext).into(),
                    arrival_time: now,
                };
                if random.random_bool(0.8) {
                    receiver.handle_packet(packet)?;
                }
            }
            assert!(sender.get_deadline() > now);
            Ok(())
        };
        error_count += usize::from((0..60).try_for_each(&mut run_turn).is_err());
    }
    assert!(
        error_count > 1000,
        "only {error_count} runs reached a rejection"
    );
}

#[test]
fn unanswered_keepalive_is_not_repeated_at_the_pace_of_the_round_trip() {
    let [mut client, mut server] = [Role::Client, Role::Server].map(Flow::new);
    server.validate_address();
    client.write(b"request");
    client.flush();
    let transfer_packets = |sender: &mut Flow, receiver: &mut Flow, now: Duration| {
        let mut plaintext = Vec::new();
        while sender.poll_packet(now, 0, &mut plaintext).unwrap() {
            let packet = Packet {
                number: sender.get_next_packet_number() - 1,
                size: plaintext.len(),
                plaintext: std::mem::take(&mut plaintext).into(),
                arrival_time: now,
            };
            receiver.handle_packet(packet).unwrap();
        }
    };
    for step in 0..3000 {
        let now = Duration::from_millis(20) * step;
        transfer_packets(&mut server, &mut client, now);
        transfer_packets(&mut client, &mut server, now);
    }
    assert!(client.is_delivered());

    let mut ping_times = Vec::new();
    while ping_times.len() < 3 {
        let now = client.get_deadline();
        if client.poll_packet(now, 0, &mut Vec::new()).unwrap() {
            ping_times.push(now);
        }
    }

    for pair in ping_times.windows(2) {
        assert!(
            pair[1] - pair[0] >= Duration::from_secs(1),
            "{ping_times:?}"
        );
    }
}

#[test]
fn reset_of_a_keepalive_shortens_the_interval_for_a_long_time() {
    let mut client = Flow::new(Role::Client);
    let get_interval = |flow: &Flow| flow.get_allowance().keepalive_interval.unwrap();
    let (initial, nat_timeout) = (get_interval(&client), Duration::from_secs(20));
    client.adapt_keepalive(Duration::from_secs(1), true);
    assert_eq!(get_interval(&client), initial, "no keepalive was due");
    let (mut elapsed, mut reset_count) = (Duration::ZERO, 0);
    while elapsed < Duration::from_secs(24 * 3600) {
        let interval = get_interval(&client);
        client.adapt_keepalive(interval, interval > nat_timeout);
        reset_count += u32::from(interval > nat_timeout);
        elapsed += interval;
    }
    assert!((1..40).contains(&reset_count), "{reset_count} resets");
}

//! No fault of the storage, second writer, restored backup or cosigner forks the log.

mod audit;
mod support;

use std::time::Duration;

use pastnet_log::{HEAD_PATH, LogKey};
use pastnet_log_io::{LogWriter, Mirror};
use support::Behavior::*;
use support::*;

const FAULTS: [Fault; 4] = [
    Fault::Refusal,
    Fault::LostResponse,
    Fault::Crash { has_effect: false },
    Fault::Crash { has_effect: true },
];

/// Runs `scenario` with each kind of fault at each of the calls that its process makes.
async fn fail_each_call(scenario: impl AsyncFn(Process)) {
    let counter = Process::default();
    scenario(counter.clone()).await;
    let call_count = counter.0.lock().unwrap().call_count;
    assert!(call_count > 30, "{call_count} calls");
    for (index, fault) in (0..call_count).flat_map(|index| FAULTS.map(|fault| (index, fault))) {
        println!("{fault:?} at call {index}");
        let process = Process::default();
        process.0.lock().unwrap().fault = Some((index, fault));
        scenario(process).await;
    }
}

#[tokio::test]
async fn a_fault_at_any_call_forks_nothing_and_loses_nothing() {
    for keeps_mirror in [true, false] {
        fail_each_call(async |process| {
            let (world, mut mirror) = (World::default(), Files::default());
            let mut writer = world.start_writer(&process, &mirror);
            for numbers in [0..250, 250..260] {
                let _ = run_cycle(&mut writer, numbers).await;
            }
            if !keeps_mirror {
                mirror = Files::default();
            }
            // The successor appends other entries first, so a forgotten batch would be a fork.
            let mut writer = world.start_writer(&Process::default(), &mirror);
            for numbers in [900..905, 0..260] {
                assert_eq!(
                    run_cycle(&mut writer, numbers)
                        .await
                        .unwrap()
                        .cosigners
                        .len(),
                    4
                );
            }
            world.check_log((0..260).chain(900..905)).await;
        })
        .await;
    }
}

#[tokio::test]
async fn two_writers_append_each_entry_once_in_any_interleaving() {
    for seed in 0..100u64 {
        let world = World::default();
        let shared_mirror = Files::default();
        let run_writer = async |number: u64| {
            let process = Process::default();
            process.0.lock().unwrap().schedule = (2 * seed + number) * 0x9e37_79b9 * 2 + 1;
            let mirror = if seed % 2 == 0 {
                shared_mirror.clone()
            } else {
                Files::default()
            };
            let mut writer = world.start_writer(&process, &mirror);
            let start = 1000 + 100 * number;
            for numbers in [start..start + 3, 0..254, start + 3..start + 9] {
                // A cosigner that has just signed the other writer's tree head refuses this one's.
                let mut attempt_count = 0;
                while let Err(error) = run_cycle(&mut writer, numbers.clone()).await {
                    attempt_count += 1;
                    assert!(attempt_count < 3, "seed {seed}: {error:#}");
                }
            }
            writer
        };
        let (mut writer, _) = tokio::join!(run_writer(0), run_writer(1));
        run_cycle(&mut writer, 0..0).await.unwrap();
        world
            .check_log((0..254).chain(1000..1009).chain(1100..1109))
            .await;
    }
}

#[tokio::test]
async fn a_delayed_write_takes_back_no_tree_head_of_another_writer() {
    for index in 0.. {
        let (world, mirror, process) = (World::default(), Files::default(), Process::default());
        process.0.lock().unwrap().delayed_call = Some(index);
        let mut writers = [&process, &Process::default()].map(|it| world.start_writer(it, &mirror));
        let ([delayed, other], is_done) = (&mut writers, std::cell::Cell::new(false));
        let run_delayed = async {
            for numbers in [0..3, 0..6] {
                let _ = run_cycle(delayed, numbers).await;
            }
            is_done.set(true);
        };
        let run_other = async {
            while process.0.lock().unwrap().call_count <= index && !is_done.get() {
                tokio::task::yield_now().await;
            }
            run_cycle(other, 0..9).await.unwrap();
            process.0.lock().unwrap().delayed_call = None;
        };
        tokio::join!(run_delayed, run_other);
        world.check_log(0..9).await;
        if process.0.lock().unwrap().call_count <= index {
            return assert!(index > 30, "{index} calls");
        }
    }
}

/// Returns a log of 300 entries with its writer and mirror, and backups of the archive and the mirror at 10.
async fn create_backups() -> (World, LogWriter, Files, [Files; 2]) {
    let (world, mirror) = (World::default(), Files::default());
    let mut writer = world.start_writer(&Process::default(), &mirror);
    run_cycle(&mut writer, 0..10).await.unwrap();
    let backups = [&world.archive, &mirror].map(copy_files);
    run_cycle(&mut writer, 0..300).await.unwrap();
    (world, writer, mirror, backups)
}

fn restore_files(files: &Files, backup: &Files) {
    *files.lock().unwrap() = backup.lock().unwrap().clone();
}

#[tokio::test]
async fn a_restored_archive_gets_its_entries_from_the_gateways_mirror_despite_any_fault() {
    fail_each_call(async |process| {
        let (world, _, mirror, [backup, _]) = create_backups().await;
        let past_heads = world.archive.lock().unwrap()["heads/001"].clone();
        restore_files(&world.archive, &backup);
        // These would not notice a fork.
        world.set_behaviors([Accepting; 4]);
        let _ = run_cycle(&mut world.start_writer(&process, &mirror), 900..901).await;
        let mut writer = world.start_writer(&Process::default(), &mirror);
        run_cycle(&mut writer, 900..902).await.unwrap();
        world.check_log((0..300).chain(900..902)).await;
        assert!(world.archive.lock().unwrap()["heads/001"].starts_with(&past_heads));
    })
    .await;
}

#[tokio::test]
async fn a_restored_machine_appends_nothing_until_a_mirror_supplies_the_cosigned_entries() {
    let (world, mut running, mirror, [archive_backup, mirror_backup]) = create_backups().await;
    let outside_mirror = copy_files(&mirror);
    restore_files(&world.archive, &archive_backup);
    restore_files(&mirror, &mirror_backup);
    let mut restarted = world.start_writer(&Process::default(), &mirror);
    let assert_refusal = async |writer: &mut LogWriter| {
        let message = run_cycle(writer, 900..1300).await.unwrap_err().to_string();
        assert!(message.contains("copy a current mirror"), "{message}");
        assert_eq!(
            *world.archive.lock().unwrap(),
            *archive_backup.lock().unwrap()
        );
    };
    for behaviors in [[Honest; 4], [Down; 4], [Accepting, Accepting, Down, Honest]] {
        world.set_behaviors(behaviors);
        assert_refusal(&mut restarted).await;
        assert_refusal(&mut running).await;
    }
    world.set_behaviors([Honest; 4]);
    (world.archive.lock().unwrap()).extend(outside_mirror.lock().unwrap().clone());
    run_cycle(&mut restarted, 900..1300).await.unwrap();
    world.check_log((0..300).chain(900..1300)).await;
}

/// The majority confirms the restored tree head, and one refusal cannot be told from a lie.
#[tokio::test]
#[should_panic(expected = "cosigner.example/0 refuses the log")]
async fn a_restored_machine_keeps_a_cosigner_that_alone_signed_the_lost_entries() {
    let (world, mut writer, mirror, _) = create_backups().await;
    let [archive_backup, mirror_backup] = [&world.archive, &mirror].map(copy_files);
    world.set_behaviors([Honest, Down, Down, Down]);
    run_cycle(&mut writer, 300..301).await.unwrap();
    restore_files(&world.archive, &archive_backup);
    restore_files(&mirror, &mirror_backup);
    world.set_behaviors([Honest; 4]);
    let mut writer = world.start_writer(&Process::default(), &mirror);
    // To append nothing until a mirror supplies the entry would also be right.
    if let Ok(cosigning) = run_cycle(&mut writer, 900..902).await
        && let Some((name, cause)) = cosigning.failures.first()
    {
        panic!("{name} refuses the log: {cause}");
    }
}

#[tokio::test]
async fn a_lost_or_damaged_end_is_repaired_from_the_other_copy() {
    for is_archive in [true, false] {
        for path in [
            HEAD_PATH,
            "tile/0/001.p/44",
            "tile/entries/001.p/44",
            "index/000.p/1",
            "heads/001",
        ] {
            for is_lost in [true, false] {
                let (world, mut writer, mirror, _) = create_backups().await;
                {
                    let mut files = if is_archive { &world.archive } else { &mirror }
                        .lock()
                        .unwrap();
                    files.remove(path).unwrap();
                    files.extend((!is_lost).then(|| (path.to_owned(), b"damaged".to_vec())));
                }
                let result = run_cycle(&mut writer, 0..301).await;
                assert!(result.is_ok(), "{path} {is_archive} {is_lost}: {result:?}");
                world.check_log(0..301).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_faulty_cosigner_delays_neither_the_log_nor_the_quorum() {
    for behavior in [Down, Silent, Ahead, WrongSignature, WrongTime] {
        let world = World::default();
        world.set_behaviors([behavior, Honest, Honest, Honest]);
        let mut writer = world.start_writer(&Process::default(), &Files::default());
        // The clock is virtual: the quorum's tree head is published before any timeout.
        let check_log = async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            world.check_log(0..5).await
        };
        let (cosigning, ()) = tokio::join!(run_cycle(&mut writer, 0..5), check_log);
        let failures = cosigning.unwrap().failures;
        assert_eq!(
            Vec::from_iter(failures.iter().map(|it| &it.0)),
            ["cosigner.example/0"]
        );
    }
}

#[tokio::test]
async fn a_restarted_writer_appends_after_old_cosignatures_of_its_tree_head() {
    let (world, mirror) = (World::default(), Files::default());
    let start_writer = || world.start_writer(&Process::default(), &mirror);
    run_cycle(&mut start_writer(), 0..1).await.unwrap();
    world.set_behaviors([WrongTime; 4]);
    let mut writer = start_writer();
    let cosigning = run_cycle(&mut writer, 0..2).await.unwrap();
    assert!(cosigning.cosigners.is_empty());
    world.set_behaviors([Honest; 4]);
    run_cycle(&mut writer, 0..0).await.unwrap();
    world.check_log(0..2).await;
}

#[tokio::test]
async fn a_running_writer_appends_while_all_cosigners_are_down() {
    let (world, mut writer, ..) = create_backups().await;
    world.set_behaviors([Down; 4]);
    assert!(
        run_cycle(&mut writer, 0..600)
            .await
            .unwrap()
            .cosigners
            .is_empty()
    );
    let log = Process::default().open(&world.archive);
    assert_eq!(log.read_head().await.unwrap().unwrap().get_size(), 600);
    world.set_behaviors([Honest; 4]);
    run_cycle(&mut writer, 0..600).await.unwrap();
    world.check_log(0..600).await;
}

#[tokio::test]
async fn a_writer_with_another_key_changes_nothing() {
    let (world, ..) = create_backups().await;
    let (before, process) = (copy_files(&world.archive), Process::default());
    let key = LogKey::from_seed(pastnet_evidence::RootFingerprint([7; 32]), &[1; 32]);
    let mirror = Mirror::new(process.open(&Files::default()));
    let mut writer = LogWriter::new(key, true, process.open(&world.archive), mirror, Vec::new());
    let message = run_cycle(&mut writer, 900..901)
        .await
        .unwrap_err()
        .to_string();
    assert!(message.contains("copy that file"), "{message}");
    assert_eq!(*world.archive.lock().unwrap(), *before.lock().unwrap());
}

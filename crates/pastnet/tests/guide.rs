//! Runs the `sh` blocks of the guide's numbered pages as one session on a real cluster, and compares
//! what each prints with the `output` block that follows it.

mod common;

use std::path::Path;
use std::process::{Command, Stdio};

use common::{ALLOW_SYNTHETIC_VARIABLE, Cluster, EXECUTABLE};

const BLOCK_SEPARATOR: &str = "=== next block ===";

struct Block {
    script: String,
    /// Each is the pattern of one line, in which `…` stands for any text.
    expected_lines: Vec<String>,
}

fn read_page(name: &str) -> String {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/guide");
    std::fs::read_to_string(directory.join(name)).unwrap()
}

fn list_blocks() -> Vec<Block> {
    let (index, mut blocks) = (read_page("README.md"), Vec::<Block>::new());
    let is_numbered = |row: &&str| {
        let first_cell = row.split('|').nth(1);
        first_cell.is_some_and(|cell| cell.trim().parse::<u32>().is_ok())
    };
    for row in index.lines().filter(is_numbered) {
        let page = read_page(row.split(['(', ')']).nth(1).unwrap());
        for fenced in page.split("```").skip(1).step_by(2) {
            match fenced.split_once('\n').unwrap() {
                ("sh", script) => blocks.push(Block {
                    script: script.to_owned(),
                    expected_lines: Vec::new(),
                }),
                ("output", lines) => {
                    blocks.last_mut().unwrap().expected_lines =
                        lines.lines().map(str::to_owned).collect();
                }
                _ => {}
            }
        }
    }
    blocks
}

fn matches_pattern(line: &str, pattern: &str) -> bool {
    let Some((prefix, rest)) = pattern.split_once('…') else {
        return line == pattern;
    };
    line.strip_prefix(prefix).is_some_and(|line| {
        (0..=line.len()).any(|index| {
            line.get(index..)
                .is_some_and(|it| matches_pattern(it, rest))
        })
    })
}

#[test]
fn pattern_matches_only_a_whole_line() {
    assert!(matches_pattern("weir,1,verified,", "weir,…,verified,…"));
    assert!(!matches_pattern("weir,1,tainted,", "weir,…,verified,…"));
    assert!(!matches_pattern("Not accepted", "accepted…"));
}

#[test]
fn every_command_of_the_guide_succeeds_and_prints_its_output() {
    let (blocks, cluster) = (list_blocks(), Cluster::create_empty());
    let scripts = (blocks.iter()).map(|it| format!("echo '{BLOCK_SEPARATOR}'\n{}", it.script));
    let script = format!("exec 2>&1\n{}", String::from_iter(scripts));
    let binary_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let search_path = format!("{binary_directory}:{}", std::env::var("PATH").unwrap());
    let output = Command::new("bash")
        .args(["-euo", "pipefail", "-c", &script])
        .current_dir(cluster.get_path(""))
        .env("PATH", search_path)
        // A reader answers the question of `fleet`.
        .env(ALLOW_SYNTHETIC_VARIABLE, "1")
        .env_remove("PASTNET_DEPLOYMENT")
        .stdin(Stdio::null())
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    let outputs = Vec::from_iter(stdout.split(BLOCK_SEPARATOR).skip(1));
    let last_script = &blocks[outputs.len() - 1].script;
    assert!(output.status.success(), "{stdout}\nfrom:\n{last_script}");
    assert!(outputs.len() == blocks.len() && blocks.len() > 20);
    for (block, output) in blocks.iter().zip(outputs) {
        for pattern in &block.expected_lines {
            assert!(
                output.lines().any(|line| matches_pattern(line, pattern)),
                "no line matches {pattern:?}:\n{output}\nfrom:\n{}",
                block.script
            );
        }
    }
}

//! The size and the stability of `evidence.bin`.

use pastnet_evidence::KEY_PERIOD_MS;
use pastnet_verify::format::{EvidenceDecoder, EvidenceEncoder};

use super::*;

fn decode_pages(bytes: &[u8]) -> Vec<EvidencePage> {
    (EvidenceDecoder::new(bytes).unwrap().map(Result::unwrap)).collect()
}

/// Returns a page of `hour_count` hourly seals by all seven stations.
fn create_hourly_page(hour_count: u32) -> EvidencePage {
    let mut cell = TestCell::new(1);
    let sign_hour = |hour: u32| {
        let time_ms = END_MS + u64::from(hour) * KEY_PERIOD_MS;
        cell.evolve_keys(time_ms + KEY_PERIOD_MS);
        cell.sign_seal(0..7, &[TestReading::at_time(hour, time_ms)])
    };
    let seals = Vec::from_iter((0..hour_count).map(sign_hour));
    create_page(
        &cell,
        0..u64::MAX,
        END_MS,
        &create_listing(&[], &seals),
        seals,
    )
}

#[test]
fn golden_file_decodes_to_the_pages_of_its_json_form() {
    let golden = Path::new(GOLDEN_DIRECTORY);
    let page = EvidencePage::from_line(read_text(golden, "v1/evidence.jsonl").as_bytes()).unwrap();
    assert_eq!(
        decode_pages(&fs::read(golden.join("evidence-v1.bin")).unwrap()),
        [page]
    );
}

#[test]
fn signature_takes_100_bytes_once_and_a_listed_seal_none() {
    const HOUR_COUNT: usize = 720;
    let page = create_hourly_page(HOUR_COUNT as u32);
    let excerpt = &page.excerpts[0].excerpt;
    let excerpt_bytes = 8 + excerpt.leaf.len() + size_of_val(&excerpt.proof[..]);
    // Each page fills half a batch, so the later ones name signatures of an earlier record.
    let [single, repeated] = [1, 6].map(|count| {
        let pages = vec![page.clone(); count];
        let bytes = encode_pages(pages.clone());
        assert!(decode_pages(&bytes) == pages);
        bytes.len()
    });
    assert!(single < HOUR_COUNT * (7 * 101 + excerpt_bytes), "{single}");
    assert!(
        repeated - single < 5 * HOUR_COUNT * (8 + excerpt_bytes),
        "{repeated}"
    );
}

#[test]
fn full_table_is_reset_and_its_signatures_are_repeated() {
    let page = create_hourly_page(1500);
    let pages = vec![page.clone(), History::new(2).list_pages().remove(0), page];
    let mut encoder = EvidenceEncoder::new(Vec::new()).unwrap();
    encoder.limit_table_size(1);
    (pages.iter().cloned()).for_each(|page| encoder.write_page(page).unwrap());
    let bytes = encoder.finish().unwrap();
    assert!(decode_pages(&bytes) == pages);
    assert!(bytes.len() > 3 * encode_pages(pages).len() / 2);
}

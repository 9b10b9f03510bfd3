//! `data/` holds the responses of OpenSSL 3.0 (`tests/gateway/timestamp_authority.py`) to `request.tsq`.
//! `data/profiles/generate.sh` and `data/policies/generate.sh` write the files beside them.
//! `data/forms/` holds the responses of `create_reply` in `tests/known_bugs/helpers/timestamp_mock.py`.

use pastnet_anchor::{AnchorError, DigestBatch, TimestampRequest, Token, TrustedRoots};

const REQUEST: TimestampRequest = TimestampRequest {
    imprint: [7; 32],
    nonce: 1234,
};
const RSA_RESPONSE: &[u8] = include_bytes!("data/rsa.tsr");
const RSA_ROOT: &[u8] = include_bytes!("data/rsa-root.pem");
const ECDSA_ROOT: &[u8] = include_bytes!("data/ecdsa-root.pem");

#[test]
fn request_encoding_matches_the_request_that_openssl_answered() {
    assert_eq!(
        REQUEST.encode().unwrap(),
        include_bytes!("data/request.tsq")
    );
}

#[test]
fn rsa_and_ecdsa_tokens_verify_only_against_their_own_root() {
    let ecdsa_response: &[u8] = include_bytes!("data/ecdsa.tsr");
    for (response, root, other_root) in [
        (RSA_RESPONSE, RSA_ROOT, ECDSA_ROOT),
        (ecdsa_response, ECDSA_ROOT, RSA_ROOT),
    ] {
        let token = REQUEST.parse_response(response).unwrap();
        assert_eq!(token.authority(), "CN=test-authority");
        assert_eq!(token.verify(&TrustedRoots::from_pem(root).unwrap()), Ok(()));
        let result = token.verify(&TrustedRoots::from_pem(other_root).unwrap());
        assert!(
            matches!(result, Err(AnchorError::UntrustedCertificate(_))),
            "{result:?}"
        );
    }
}

#[test]
fn time_includes_fractional_seconds_and_accuracy() {
    assert_eq!(
        REQUEST.parse_response(RSA_RESPONSE).unwrap().time_ms(),
        1799365013349 + 1_000
    );
}

#[test]
fn response_to_another_request_is_rejected() {
    let other_nonce = TimestampRequest {
        nonce: 1235,
        ..REQUEST
    };
    assert_eq!(
        other_nonce.parse_response(RSA_RESPONSE).unwrap_err(),
        AnchorError::RequestMismatch("nonce")
    );
    let other_imprint = TimestampRequest {
        imprint: [8; 32],
        ..REQUEST
    };
    assert_eq!(
        other_imprint.parse_response(RSA_RESPONSE).unwrap_err(),
        AnchorError::RequestMismatch("imprint")
    );
    assert_eq!(
        REQUEST
            .parse_response(include_bytes!("data/rejection.tsr"))
            .unwrap_err(),
        AnchorError::Rejected(2)
    );
}

#[test]
fn no_single_byte_change_yields_a_valid_token_with_other_claims() {
    let roots = TrustedRoots::from_pem(RSA_ROOT).unwrap();
    let original = REQUEST.parse_response(RSA_RESPONSE).unwrap();
    let get_claims = |token: &Token| (token.imprint(), token.time_ms(), token.authority());
    let mut invalid_signature_count = 0;
    for offset in 0..original.as_bytes().len() {
        let mut bytes = original.as_bytes().to_vec();
        bytes[offset] ^= 1;
        match Token::parse(&bytes).and_then(|token| token.verify(&roots).map(|()| token)) {
            Ok(token) => assert_eq!(get_claims(&token), get_claims(&original), "offset {offset}"),
            Err(error) => {
                invalid_signature_count += usize::from(error == AnchorError::InvalidSignature)
            }
        }
    }
    assert!(invalid_signature_count > 256, "{invalid_signature_count}");
}

fn verify_fixture(name: &str) -> Result<(), AnchorError> {
    verify_fixture_in("profiles", name)
}

fn verify_fixture_in(directory: &str, name: &str) -> Result<(), AnchorError> {
    let read_file = |name: &str| {
        std::fs::read(format!(
            "{}/tests/data/{directory}/{name}",
            env!("CARGO_MANIFEST_DIR")
        ))
        .unwrap()
    };
    let token = Token::parse(&read_file(&format!("{name}.tst")))?;
    token.verify(&TrustedRoots::from_pem(&read_file("root.pem"))?)
}

#[test]
fn ecdsa_with_sha_512_verifies_with_every_form_of_certificate_id() {
    for name in ["p384-sha1", "p384-sha256", "p384-sha512", "p256-sha256"] {
        assert_eq!(verify_fixture(name), Ok(()), "{name}");
    }
}

#[test]
fn certificates_outside_the_rfc_3161_profile_are_rejected() {
    for (name, expected) in [
        ("substituted", "ESSCertID"),
        ("no-certificate-id", "ESSCertID"),
        ("not-critical", "not critical"),
        ("two-usages", "not timeStamping"),
        ("key-agreement", "permits no signature"),
    ] {
        let message = verify_fixture(name).unwrap_err().to_string();
        assert!(message.contains(expected), "{name}: {message}");
    }
}

#[test]
fn a_token_of_a_batch_covers_only_its_own_digest() {
    let batch = DigestBatch::new((0..5).map(|index| [index; 32]));
    let token_der = include_bytes!("data/profiles/p384-sha256.tst");
    for leaf_index in 0..5 {
        let encoded = batch.encode_token(leaf_index.into(), token_der);
        let token = Token::parse(&encoded).unwrap();
        let covered: Vec<u8> = (0..6).filter(|&index| token.covers(&[index; 32])).collect();
        assert_eq!(covered, [leaf_index]);
        assert!(!token.covers(&batch.imprint()));
        for length in 0..encoded.len() - token_der.len() {
            assert!(Token::parse(&encoded[..length]).is_err());
        }
    }
    let expected = [
        &[2, 0, 0, 0, 4, 0, 0, 0, 5, 1][..],
        &DigestBatch::new((0..4).map(|index| [index; 32])).imprint(),
        token_der,
    ];
    assert_eq!(batch.encode_token(4, token_der), expected.concat());
    let bare_token = REQUEST.parse_response(RSA_RESPONSE).unwrap();
    assert!(bare_token.covers(&REQUEST.imprint) && !bare_token.covers(&[8; 32]));
}

#[test]
fn unused_certificates_and_a_short_policy_do_not_invalidate_a_token() {
    let roots = TrustedRoots::from_pem(include_bytes!("data/forms/root.pem")).unwrap();
    for response in [
        &include_bytes!("data/forms/attribute-certificate.tsr")[..],
        include_bytes!("data/forms/repeated-certificate.tsr"),
        include_bytes!("data/forms/short-policy.tsr"),
    ] {
        let token = REQUEST.parse_response(response).unwrap();
        assert_eq!(token.verify(&roots), Ok(()));
    }
}

#[test]
fn critical_certificate_policies_with_known_qualifiers_are_accepted() {
    for name in ["signer", "intermediate", "known-qualifiers"] {
        assert_eq!(verify_fixture_in("policies", name), Ok(()), "{name}");
    }
}

#[test]
fn critical_certificate_policies_skip_no_other_check() {
    for (name, expected) in [
        ("unknown-qualifier", "UnsupportedCriticalExtension"),
        ("no-policy", "UnsupportedCriticalExtension"),
        ("unknown-extension", "UnsupportedCriticalExtension"),
        ("policy-constraints", "UnsupportedCriticalExtension"),
        ("forged-intermediate", "InvalidSignatureForPublicKey"),
    ] {
        let message = verify_fixture_in("policies", name).unwrap_err().to_string();
        assert!(message.contains(expected), "{name}: {message}");
    }
}

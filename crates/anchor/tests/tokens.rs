//! `data/` holds the responses of OpenSSL 3.0 (`.ci/gateway/timestamp_authority.py`) to `request.tsq`.

use pastnet_anchor::{AnchorError, TimestampRequest, Token, TrustedRoots};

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

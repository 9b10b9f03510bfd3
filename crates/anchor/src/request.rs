//! The client side of one RFC 3161 exchange.

use cms::cert::x509::spki::AlgorithmIdentifierOwned;
use der::asn1::OctetString;
use der::oid::db::rfc5912::ID_SHA_256;
use der::{Any, Decode, Encode};

use crate::asn1::{MessageImprint, TimeStampReq, TimeStampResp};
use crate::{AnchorError, Token};

/// `granted` is 0 and `grantedWithMods` is 1; every higher `PKIStatus` comes without a token.
const LAST_GRANTED_STATUS: u8 = 1;

/// A request for a token over one SHA-256 digest.
pub struct TimestampRequest {
    /// The digest to be timestamped.
    pub imprint: [u8; 32],
    /// A random value that the response must repeat.
    pub nonce: u64,
}

impl TimestampRequest {
    /// Returns the body of an `application/timestamp-query` POST. It asks for the authority's certificate.
    pub fn encode(&self) -> Result<Vec<u8>, AnchorError> {
        let request = TimeStampReq {
            version: 1,
            message_imprint: MessageImprint {
                hash_algorithm: AlgorithmIdentifierOwned {
                    oid: ID_SHA_256,
                    parameters: Some(Any::null()),
                },
                hashed_message: OctetString::new(self.imprint)?,
            },
            nonce: self.nonce,
            cert_req: true,
        };
        Ok(request.to_der()?)
    }

    /// Extracts the token from `response` and checks its imprint and nonce. The caller verifies the signature.
    pub fn parse_response(&self, response: &[u8]) -> Result<Token, AnchorError> {
        let response = TimeStampResp::from_der(response)?;
        if response.status.status > LAST_GRANTED_STATUS {
            return Err(AnchorError::Rejected(response.status.status));
        }
        let token = response.time_stamp_token.ok_or_else(|| {
            AnchorError::Malformed("the response is granted but has no token".into())
        })?;
        let token = Token::parse(&token.to_der()?)?;
        if token.imprint() != self.imprint {
            return Err(AnchorError::RequestMismatch("imprint"));
        }
        if token.nonce != Some(self.nonce) {
            return Err(AnchorError::RequestMismatch("nonce"));
        }
        Ok(token)
    }
}

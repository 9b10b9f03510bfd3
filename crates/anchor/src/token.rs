//! Parsing of a `TimeStampToken`.

use cms::cert::x509::Certificate;
use cms::cert::x509::ext::pkix::SubjectKeyIdentifier;
use cms::content_info::ContentInfo;
use cms::signed_data::{SignerIdentifier, SignerInfo};
use der::asn1::OctetString;
use der::oid::db::{rfc5911::ID_SIGNED_DATA, rfc5912::ID_SHA_256};
use der::{Decode, Encode, Tag, Tagged};

use crate::asn1::{ID_TST_INFO, SignedData, TstInfo};
use crate::batch::InclusionProof;
use crate::{AnchorError, MAX_TOKEN_BYTES};

/// A parsed token. Its fields are claims until [`Token::verify`] succeeds.
#[derive(Clone, Debug)]
pub struct Token {
    encoded: Vec<u8>,
    proof: Option<InclusionProof>,
    imprint: [u8; 32],
    time_ms: u64,
    pub(crate) nonce: Option<u64>,
    /// The DER `TSTInfo`.
    pub(crate) content: Vec<u8>,
    pub(crate) signer: SignerInfo,
    pub(crate) signer_certificate: Certificate,
    pub(crate) certificates: Vec<Certificate>,
}

impl Token {
    /// Parses a DER token with a SHA-256 imprint, one signer and that signer's certificate, alone or
    /// after an inclusion proof from [`crate::DigestBatch::encode_token`].
    pub fn parse(encoded: &[u8]) -> Result<Self, AnchorError> {
        let malformed = |cause: &str| AnchorError::Malformed(cause.into());
        if encoded.len() > MAX_TOKEN_BYTES {
            return Err(AnchorError::Malformed(format!(
                "{} bytes exceed {MAX_TOKEN_BYTES}",
                encoded.len()
            )));
        }
        let (proof, token_der) = InclusionProof::split_token(encoded)?;
        let envelope = ContentInfo::from_der(token_der)?;
        let signed_data: SignedData = envelope.content.decode_as()?;
        let encapsulated = signed_data.encap_content_info;
        if envelope.content_type != ID_SIGNED_DATA || encapsulated.econtent_type != ID_TST_INFO {
            return Err(malformed("the content is not a signed TSTInfo"));
        }
        let content = encapsulated
            .econtent
            .ok_or_else(|| malformed("eContent is absent"))?;
        let content = content.decode_as::<OctetString>()?.into_bytes();
        let info = TstInfo::from_der(&content)?;
        let algorithm = info.message_imprint.hash_algorithm.oid;
        if algorithm != ID_SHA_256 {
            return Err(AnchorError::UnsupportedAlgorithm(algorithm.to_string()));
        }
        let imprint = info.message_imprint.hashed_message.as_bytes().try_into();
        let [signer] = signed_data.signer_infos.0.as_slice() else {
            return Err(malformed("expected exactly one signer"));
        };
        // Every other kind of certificate has a context-specific tag.
        let certificates: Vec<Certificate> = (signed_data.certificates.iter().flatten())
            .filter(|choice| choice.tag() == Tag::Sequence)
            .map(|choice| choice.decode_as())
            .collect::<Result<_, _>>()?;
        let signer_certificate = (certificates
            .iter()
            .find(|certificate| is_signer(certificate, &signer.sid)))
        .ok_or_else(|| malformed("the signer's certificate is absent"))?
        .clone();
        Ok(Self {
            encoded: encoded.to_vec(),
            proof,
            imprint: imprint.map_err(|_| malformed("hashedMessage is not 32 bytes long"))?,
            time_ms: compute_latest_time_ms(&info)
                .ok_or_else(|| malformed("genTime is not a UTC time after 1970"))?,
            nonce: info
                .nonce
                .and_then(|nonce| u64::from_der(&nonce.to_der().ok()?).ok()),
            content,
            signer: signer.clone(),
            signer_certificate,
            certificates,
        })
    }

    /// The bytes that were parsed.
    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    /// The SHA-256 digest that the authority signed. See [`Self::covers`].
    pub fn imprint(&self) -> [u8; 32] {
        self.imprint
    }

    /// Returns whether the token timestamps `digest`, directly or through its inclusion proof.
    pub fn covers(&self, digest: &[u8; 32]) -> bool {
        let imprint = match &self.proof {
            Some(proof) => proof.compute_imprint(digest),
            None => Some(*digest),
        };
        imprint == Some(self.imprint)
    }

    /// The Unix time by which the imprint existed: `genTime` plus the stated accuracy, rounded up.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// The subject of the signer's certificate in RFC 4514 form.
    pub fn authority(&self) -> String {
        self.signer_certificate.tbs_certificate.subject.to_string()
    }
}

fn is_signer(certificate: &Certificate, identifier: &SignerIdentifier) -> bool {
    let fields = &certificate.tbs_certificate;
    match identifier {
        SignerIdentifier::IssuerAndSerialNumber(expected) => {
            fields.issuer == expected.issuer && fields.serial_number == expected.serial_number
        }
        SignerIdentifier::SubjectKeyIdentifier(expected) => {
            matches!(fields.get::<SubjectKeyIdentifier>(), Ok(Some((_, actual))) if actual == *expected)
        }
    }
}

fn compute_latest_time_ms(info: &TstInfo) -> Option<u64> {
    if info.gen_time.tag() != Tag::GeneralizedTime {
        return None;
    }
    let time = jiff::civil::DateTime::strptime("%Y%m%d%H%M%S%.fZ", info.gen_time.value()).ok()?;
    let time_us = u64::try_from(
        jiff::tz::Offset::UTC
            .to_timestamp(time)
            .ok()?
            .as_microsecond(),
    )
    .ok()?;
    let accuracy = info.accuracy.clone().unwrap_or_default();
    let accuracy_us = u64::from(accuracy.seconds.unwrap_or(0)) * 1_000_000
        + u64::from(accuracy.millis.unwrap_or(0)) * 1_000
        + u64::from(accuracy.micros.unwrap_or(0));
    Some((time_us + accuracy_us).div_ceil(1_000))
}

//! Verification of a token's CMS signature (RFC 5652 section 5.6) and certificate chain.

use std::time::Duration;

use cms::cert::x509::attr::Attributes;
use cms::cert::x509::ext::pkix::{ExtendedKeyUsage, KeyUsage};
use der::asn1::{ObjectIdentifier, OctetString};
use der::oid::db::rfc5280::ID_KP_TIME_STAMPING;
use der::oid::db::rfc5911::{ID_CONTENT_TYPE, ID_MESSAGE_DIGEST};
use der::oid::db::rfc5912 as oid;
use der::{Any, Encode};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, SignatureVerificationAlgorithm, TrustAnchor, UnixTime};
use sha1::Sha1;
use sha2::{Digest, Sha256, Sha384, Sha512};
use webpki::ring as algorithm;

use crate::asn1::{
    ID_SIGNING_CERTIFICATE, ID_SIGNING_CERTIFICATE_V2, ID_TST_INFO, SigningCertificate,
};
use crate::ecdsa_sha512::{ECDSA_P256_SHA512, ECDSA_P384_SHA512};
use crate::policies::{OriginalCertificates, OriginalVerifier};
use crate::{AnchorError, Token};

/// The root certificates of the timestamp authorities that a verifier trusts.
#[derive(Clone, Debug, Default)]
pub struct TrustedRoots(Vec<TrustAnchor<'static>>);

impl TrustedRoots {
    /// Parses one or more PEM certificates.
    pub fn from_pem(pem: &[u8]) -> Result<Self, AnchorError> {
        let mut anchors = Vec::new();
        for certificate in CertificateDer::pem_slice_iter(pem) {
            let certificate =
                certificate.map_err(|error| AnchorError::InvalidRoots(error.to_string()))?;
            let anchor = webpki::anchor_from_trusted_cert(&certificate)
                .map_err(|error| AnchorError::InvalidRoots(error.to_string()))?;
            anchors.push(anchor.to_owned());
        }
        if anchors.is_empty() {
            return Err(AnchorError::InvalidRoots(
                "expected at least one PEM CERTIFICATE block".into(),
            ));
        }
        Ok(Self(anchors))
    }
}

impl Token {
    /// Checks the signature, and that the signer's certificate is for timestamping and chains to one of `roots` at
    /// the token's own time. Revocation is not checked.
    pub fn verify(&self, roots: &TrustedRoots) -> Result<(), AnchorError> {
        let untrusted = |error: webpki::Error| AnchorError::UntrustedCertificate(error.to_string());
        let mut originals = OriginalCertificates::default();
        let encoded = originals.encode_certificate(&self.signer_certificate)?;
        let certificate = webpki::EndEntityCert::try_from(&encoded).map_err(untrusted)?;
        let attributes =
            (self.signer.signed_attrs.as_ref()).ok_or(AnchorError::InvalidSignature)?;
        self.verify_signature(attributes, &certificate)?;
        check_certificate_id(attributes, &self.signer_certificate.to_der()?)?;
        self.check_key_usage()?;

        let intermediates = (self
            .certificates
            .iter()
            .filter(|other| **other != self.signer_certificate))
        .map(|other| originals.encode_certificate(other))
        .collect::<Result<Vec<_>, _>>()?;
        // Intermediates often have no extended key usage.
        static TIME_STAMPING: ObjectIdentifier = ID_KP_TIME_STAMPING;
        let usage = webpki::KeyUsage::required_if_present(TIME_STAMPING.as_bytes());
        let time = UnixTime::since_unix_epoch(Duration::from_millis(self.time_ms()));
        let algorithms = (webpki::ALL_VERIFICATION_ALGS.iter().copied())
            .chain([ECDSA_P256_SHA512, ECDSA_P384_SHA512]);
        let verifiers = Vec::from_iter(algorithms.map(|algorithm| OriginalVerifier {
            algorithm,
            originals: &originals,
        }));
        certificate
            .verify_for_usage(
                &Vec::from_iter(
                    verifiers
                        .iter()
                        .map(|it| it as &dyn SignatureVerificationAlgorithm),
                ),
                &roots.0,
                &intermediates,
                time,
                usage,
                None,
                None,
            )
            .map_err(untrusted)?;
        Ok(())
    }

    /// RFC 3161 section 2.3 reserves the signer's key for timestamps.
    fn check_key_usage(&self) -> Result<(), AnchorError> {
        let fields = &self.signer_certificate.tbs_certificate;
        let (extended_usage, usage) =
            (fields.get::<ExtendedKeyUsage>()?, fields.get::<KeyUsage>()?);
        let cause = match (extended_usage, usage) {
            (Some((false, _)), _) => "its extended key usage is not critical",
            (usage, _)
                if usage
                    .as_ref()
                    .is_none_or(|(_, usage)| usage.0 != [ID_KP_TIME_STAMPING]) =>
            {
                "its extended key usage is not timeStamping"
            }
            (_, Some((_, usage))) if !usage.digital_signature() && !usage.non_repudiation() => {
                "its key usage permits no signature"
            }
            _ => return Ok(()),
        };
        Err(AnchorError::UntrustedCertificate(cause.into()))
    }

    fn verify_signature(
        &self,
        attributes: &Attributes,
        certificate: &webpki::EndEntityCert<'_>,
    ) -> Result<(), AnchorError> {
        let algorithms = match self.signer.digest_alg.oid {
            oid::ID_SHA_256 => [
                algorithm::RSA_PKCS1_2048_8192_SHA256,
                algorithm::ECDSA_P256_SHA256,
                algorithm::ECDSA_P384_SHA256,
            ],
            oid::ID_SHA_384 => [
                algorithm::RSA_PKCS1_2048_8192_SHA384,
                algorithm::ECDSA_P256_SHA384,
                algorithm::ECDSA_P384_SHA384,
            ],
            oid::ID_SHA_512 => [
                algorithm::RSA_PKCS1_2048_8192_SHA512,
                ECDSA_P256_SHA512,
                ECDSA_P384_SHA512,
            ],
            other => return Err(AnchorError::UnsupportedAlgorithm(other.to_string())),
        };
        let digest = compute_digest(self.signer.digest_alg.oid, &self.content)?;
        let content_type: ObjectIdentifier =
            get_attribute(attributes, ID_CONTENT_TYPE)?.decode_as()?;
        let signed_digest: OctetString =
            get_attribute(attributes, ID_MESSAGE_DIGEST)?.decode_as()?;
        if content_type != ID_TST_INFO || signed_digest.as_bytes() != digest {
            return Err(AnchorError::InvalidSignature);
        }
        // The certificate's key type selects the one candidate that applies; webpki rejects the others.
        let message = attributes.to_der()?;
        let signature = self.signer.signature.as_bytes();
        let is_valid = algorithms.iter().any(|algorithm| {
            certificate
                .verify_signature(*algorithm, &message, signature)
                .is_ok()
        });
        if is_valid {
            Ok(())
        } else {
            Err(AnchorError::InvalidSignature)
        }
    }
}

/// Checks that the signature covers the signer's certificate (RFC 3161 section 2.4.1, RFC 5816), so
/// that no other certificate for the same key can be substituted.
fn check_certificate_id(attributes: &Attributes, certificate: &[u8]) -> Result<(), AnchorError> {
    let mut is_identified = false;
    for (attribute_type, default_algorithm) in [
        (ID_SIGNING_CERTIFICATE, oid::ID_SHA_1),
        (ID_SIGNING_CERTIFICATE_V2, oid::ID_SHA_256),
    ] {
        if attributes
            .iter()
            .all(|attribute| attribute.oid != attribute_type)
        {
            continue;
        }
        let attribute: SigningCertificate =
            get_attribute(attributes, attribute_type)?.decode_as()?;
        is_identified = match attribute.certs.first() {
            Some(id) => {
                let algorithm = id
                    .hash_algorithm
                    .as_ref()
                    .map_or(default_algorithm, |algorithm| algorithm.oid);
                id.cert_hash.as_bytes() == compute_digest(algorithm, certificate)?
            }
            None => false,
        };
        if !is_identified {
            break;
        }
    }
    if is_identified {
        Ok(())
    } else {
        Err(AnchorError::UntrustedCertificate(
            "the token's ESSCertID is absent or identifies another certificate".into(),
        ))
    }
}

fn compute_digest(algorithm: ObjectIdentifier, bytes: &[u8]) -> Result<Vec<u8>, AnchorError> {
    Ok(match algorithm {
        oid::ID_SHA_1 => Sha1::digest(bytes).to_vec(),
        oid::ID_SHA_256 => Sha256::digest(bytes).to_vec(),
        oid::ID_SHA_384 => Sha384::digest(bytes).to_vec(),
        oid::ID_SHA_512 => Sha512::digest(bytes).to_vec(),
        other => return Err(AnchorError::UnsupportedAlgorithm(other.to_string())),
    })
}

fn get_attribute(attributes: &Attributes, oid: ObjectIdentifier) -> Result<&Any, AnchorError> {
    match attributes
        .iter()
        .find(|attribute| attribute.oid == oid)
        .map(|attribute| attribute.values.as_slice())
    {
        Some([value]) => Ok(value),
        _ => Err(AnchorError::Malformed(format!(
            "expected one value for signed attribute {oid}"
        ))),
    }
}

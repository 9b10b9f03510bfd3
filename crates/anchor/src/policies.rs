//! Critical certificate policies (RFC 5280 section 4.2.1.4), which `webpki` rejects.
//!
//! Every policy is acceptable and no explicit one is required, so a well-formed extension with known
//! qualifiers cannot fail the path validation of section 6.1. `webpki` gets a copy of such a
//! certificate in which the extension is not critical, and checks the signature over the original.
//! It still rejects the critical extensions that could require a policy.

use std::collections::BTreeMap;

use cms::cert::x509::Certificate;
use cms::cert::x509::ext::pkix::CertificatePolicies;
use der::Encode;
use der::oid::db::rfc5280::{ID_CE_CERTIFICATE_POLICIES, ID_QT_CPS, ID_QT_UNOTICE};
use rustls_pki_types::{
    AlgorithmIdentifier, CertificateDer, InvalidSignature, SignatureVerificationAlgorithm,
};

/// The signed `TBSCertificate` of each copy, by the copy's `TBSCertificate`.
#[derive(Debug, Default)]
pub(crate) struct OriginalCertificates(BTreeMap<Vec<u8>, Vec<u8>>);

fn has_supported_critical_policies(certificate: &Certificate) -> bool {
    let Ok(Some((true, policies))) = certificate.tbs_certificate.get::<CertificatePolicies>()
    else {
        return false;
    };
    !policies.0.is_empty()
        && (policies.0.iter())
            .flat_map(|policy| policy.policy_qualifiers.iter().flatten())
            .all(|qualifier| [ID_QT_CPS, ID_QT_UNOTICE].contains(&qualifier.policy_qualifier_id))
}

impl OriginalCertificates {
    /// Returns `certificate` for `webpki`, with supported policies marked as not critical.
    pub fn encode_certificate(
        &mut self,
        certificate: &Certificate,
    ) -> der::Result<CertificateDer<'static>> {
        if !has_supported_critical_policies(certificate) {
            return Ok(certificate.to_der()?.into());
        }
        let mut copy = certificate.clone();
        for extension in copy.tbs_certificate.extensions.iter_mut().flatten() {
            extension.critical &= extension.extn_id != ID_CE_CERTIFICATE_POLICIES;
        }
        self.0.insert(
            copy.tbs_certificate.to_der()?,
            certificate.tbs_certificate.to_der()?,
        );
        Ok(copy.to_der()?.into())
    }
}

/// Verifies the signature of a copy over its entry in `originals`, and any other as `algorithm` does.
#[derive(Debug)]
pub(crate) struct OriginalVerifier<'a> {
    pub algorithm: &'a dyn SignatureVerificationAlgorithm,
    pub originals: &'a OriginalCertificates,
}

impl SignatureVerificationAlgorithm for OriginalVerifier<'_> {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let message = self.originals.0.get(message).map_or(message, Vec::as_slice);
        (self.algorithm).verify_signature(public_key, message, signature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.signature_alg_id()
    }
}

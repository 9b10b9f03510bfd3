//! Hands signatures to their cell, so that the replacement of their signer lists them.

use std::time::Duration;

use futures::future::join_all;
use pastnet_evidence::read::{Request, Response, SummarySignatures};

use crate::{Client, ClientError, Sufficiency, collect_responses, create_straggler_wait};

impl Client {
    /// Returns once a quorum has answered for each of `groups`, with those that fewer members keep: their
    /// signer is revoked, or a quota or a disk is full. Fails if a cell has no quorum.
    pub async fn keep_signatures<'a>(
        &self,
        groups: &'a [SummarySignatures],
    ) -> Result<Vec<&'a SummarySignatures>, ClientError> {
        let mut refused = Vec::new();
        // A large exhibit has hundreds of groups, and each costs a member one write.
        for groups in groups.chunks(pastnet_protocol::MAX_SLOTS) {
            let results = join_all(groups.iter().map(|group| self.keep_group(group))).await;
            for (group, is_kept) in groups.iter().zip(results) {
                refused.extend((!is_kept?).then_some(group));
            }
        }
        Ok(refused)
    }

    /// Returns whether a quorum keeps `group`.
    async fn keep_group(&self, group: &SummarySignatures) -> Result<bool, ClientError> {
        let (registry, request) = (self.get_registry(), &Request::KeepSummaries(group.clone()));
        let quorum_size = registry.parameters().quorum.size();
        let members =
            (registry.get_members(group.cell)).ok_or(ClientError::UnknownCell(group.cell))?;
        let requests = Vec::from_iter(members.iter().map(|it| self.request(it.station, request)));
        let assess = |results: &[Result<Response, ClientError>]| {
            let responses = results.iter().flatten();
            match responses
                .clone()
                .filter(|it| **it == Response::Stored)
                .count()
                >= quorum_size
            {
                true => Sufficiency::Complete,
                false => Sufficiency::from_count(responses.count(), quorum_size),
            }
        };
        let min_wait = Duration::from_millis(self.get_options().request_timeout_ms);
        let results = collect_responses(requests, assess, create_straggler_wait(min_wait)).await;
        let sufficiency = assess(&results);
        let mut failures = Vec::new();
        for error in results.into_iter().filter_map(Result::err) {
            match error {
                ClientError::Request(failure) => failures.push(failure),
                error => return Err(error),
            }
        }
        match sufficiency {
            Sufficiency::Complete => Ok(true),
            Sufficiency::Sufficient => Ok(false),
            Sufficiency::Insufficient => Err(ClientError::NoQuorum {
                cell: group.cell,
                quorum_size,
                failures,
            }),
        }
    }
}

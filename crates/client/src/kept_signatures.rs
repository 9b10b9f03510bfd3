//! Hands signatures to their cell, so that the replacement of their signer lists them.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pastnet_evidence::read::{Request, Response, SummarySignatures};

use crate::{Client, ClientError};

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
        let mut responses =
            FuturesUnordered::from_iter(members.iter().map(|it| self.request(it.station, request)));
        let (mut stored_count, mut failures) = (0, Vec::new());
        while let Some(response) = responses.next().await {
            match response {
                Ok(response) => stored_count += usize::from(response == Response::Stored),
                Err(ClientError::Request(failure)) => failures.push(failure),
                Err(error) => return Err(error),
            }
            if stored_count == quorum_size {
                return Ok(true);
            }
        }
        match members.len() - failures.len() >= quorum_size {
            true => Ok(false),
            false => Err(ClientError::NoQuorum {
                cell: group.cell,
                quorum_size,
                failures,
            }),
        }
    }
}

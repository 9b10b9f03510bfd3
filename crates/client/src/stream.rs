//! The asynchronous stream of a query's pages.

use std::collections::{VecDeque, btree_map};
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::stream::{BoxStream, Stream, StreamExt};
use pastnet_protocol::CellId;
use tokio::sync::{mpsc, oneshot};

use crate::driver::Driver;
use crate::{CellReader, Client, ClientError, Operation, Page, Query};

/// Where a cell's task sends its next result. The task drops it after the last one.
type PageRequest = oneshot::Sender<Result<Page, ClientError>>;

/// The pages of a query, ascending by sensor and time. Later pages and cells are fetched ahead, but
/// a page's verdicts are fresh when it is returned. Dropping the stream cancels the read.
///
/// If a cell has no quorum, its pages are `pending`, the other cells are still read, and the
/// stream's last item is the first such error.
pub struct PageStream(BoxStream<'static, Result<Page, ClientError>>);

impl PageStream {
    pub(crate) fn new(client: Client, query: &Query) -> Self {
        let state = ReadState {
            client,
            queries: query.split_by_cell().into_iter(),
            cells: VecDeque::new(),
            error: None,
        };
        let pages = futures::stream::unfold(state, |mut state| async {
            Some((state.read_next_page().await?, state))
        });
        Self(pages.fuse().boxed())
    }

    /// Returns the next page, or `None` at the end.
    pub async fn next(&mut self) -> Option<Result<Page, ClientError>> {
        self.0.next().await
    }
}

impl Stream for PageStream {
    type Item = Result<Page, ClientError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context)
    }
}

struct ReadState {
    client: Client,
    queries: btree_map::IntoIter<CellId, Query>,
    /// The running tasks, in cell order.
    cells: VecDeque<(mpsc::Sender<PageRequest>, tokio::task::JoinHandle<()>)>,
    error: Option<ClientError>,
}

impl ReadState {
    async fn read_next_page(&mut self) -> Option<Result<Page, ClientError>> {
        loop {
            while self.cells.len() < self.client.get_options().cell_concurrency.max(1)
                && let Some((cell, query)) = self.queries.next()
            {
                let (sender, receiver) = mpsc::channel(1);
                self.cells.push_back((
                    sender,
                    tokio::spawn(read_cell(self.client.clone(), cell, query, receiver)),
                ));
            }
            let Some((requests, _)) = self.cells.front() else {
                return self.error.take().map(Err);
            };
            let (sender, receiver) = oneshot::channel();
            // If the task has ended, this drops `sender`, which `receiver` reports.
            drop(requests.send(sender).await);
            match receiver.await {
                Ok(Ok(page)) => return Some(Ok(page)),
                Ok(Err(error)) => drop(self.error.get_or_insert(error)),
                Err(_) => {
                    let (_, task) = self.cells.pop_front()?;
                    // A failed task must not look like the end of the cell's readings.
                    task.await.expect("the task that reads a cell failed");
                }
            }
        }
    }
}

/// Fetches ahead while no page is requested, and takes a page from the reader only on request.
async fn read_cell(
    client: Client,
    cell: CellId,
    query: Query,
    mut requests: mpsc::Receiver<PageRequest>,
) {
    let reader = CellReader::new(
        client.get_registry(),
        cell,
        query,
        *client.get_options(),
        rand::random(),
    );
    let mut driver = Driver::start(client.clone(), reader);
    let mut request: Option<PageRequest> = None;
    while !driver.operation.is_finished() {
        if request.is_some() {
            driver.operation.handle_timeout(driver.get_time_ms());
            if let Some(result) = driver.operation.poll_page() {
                client.merge_registry(driver.operation.get_registry());
                drop(request.take().map(|sender| sender.send(result)));
                continue;
            }
        }
        tokio::select! {
            biased;
            next_request = requests.recv() => match next_request {
                Some(sender) => request = Some(sender),
                None => return,
            },
            event = driver.wait_for_event() => driver = driver.handle_event(event).await,
        }
    }
}

//! One non-blocking TLS connection with its buffers.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use mio::net::TcpStream;

use crate::framing::{MessageReader, build_data_error};
use crate::socket::{configure_stream, read_statistics};
use crate::tls::parse_public_key;
use crate::{PublicKey, SendQueue, TcpStatistics};

/// A TLS stream under edge-triggered readiness.
pub(crate) struct Connection {
    pub socket: TcpStream,
    /// Decrypted bytes that the owner has not consumed.
    pub input: MessageReader,
    pub output: SendQueue,
    /// Whether the socket may hold unread bytes or an end of stream.
    pub is_readable: bool,
    /// Whether the remote side has sent anything.
    pub has_received_bytes: bool,
    tls: rustls::Connection,
    is_read_closed: bool,
    is_write_blocked: bool,
}

impl Connection {
    pub fn new(socket: TcpStream, tls: rustls::Connection) -> io::Result<Self> {
        configure_stream((&socket).into())?;
        Ok(Self {
            socket,
            input: MessageReader::default(),
            output: SendQueue::default(),
            has_received_bytes: false,
            is_readable: false,
            tls,
            is_read_closed: false,
            is_write_blocked: true,
        })
    }

    pub fn record_readiness(&mut self, event: &mio::event::Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_write_blocked &= !event.is_writable();
    }

    /// Returns the remote key once the handshake has proved its possession.
    pub fn get_remote_key(&self) -> Option<PublicKey> {
        if self.tls.is_handshaking() {
            return None;
        }
        parse_public_key(self.tls.peer_certificates()?.first()?)
    }

    /// If the kernel reports no statistics, the bytes that it has accepted count as delivered.
    pub fn read_statistics(&self) -> TcpStatistics {
        read_statistics(&self.socket).unwrap_or(TcpStatistics {
            delivered_bytes: self.output.sent_bytes,
            ..TcpStatistics::default()
        })
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.input.len() + self.output.count_bytes()
    }

    pub fn release_memory(&mut self) {
        self.input.release_memory();
        self.output.release_memory();
    }

    /// Returns whether [`Self::write_output`] has work.
    pub fn has_pending_output(&self) -> bool {
        self.tls.wants_write() || self.output.has_output()
    }

    /// Makes at most one `read` call and decrypts the result into `input`. An end of stream is an
    /// error; it is reported only by a call that adds nothing to `input`.
    pub fn read_input(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        if !self.is_readable {
            return Ok(());
        }
        let byte_count = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        self.has_received_bytes = true;
        // A short read has drained the socket, which saves the call that would return EAGAIN.
        self.is_readable = byte_count == scratch.len() || self.is_read_closed;
        let mut ciphertext = &scratch[..byte_count];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(build_data_error("data follows the TLS close_notify alert"));
            }
            if let Err(error) = self.tls.process_new_packets() {
                // The alert tells the remote side the cause; the connection ends either way.
                let _ = self.tls.write_tls(&mut self.socket);
                return Err(build_data_error(error));
            }
            let mut reader = self.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                self.input.push_bytes(plaintext);
                let length = plaintext.len();
                reader.consume(length);
            }
        }
        Ok(())
    }

    /// Encrypts and writes the stream, until the socket is full.
    pub fn write_output(&mut self) -> io::Result<()> {
        while !self.is_write_blocked && self.has_pending_output() {
            let byte_count = self.tls.writer().write(self.output.peek_stream())?;
            self.output.advance_stream(byte_count, 0);
            match self.tls.write_tls(&mut self.socket) {
                Ok(0) => break,
                Ok(byte_count) => self.output.advance_stream(0, byte_count),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_write_blocked = true,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

//! The gateway over WebSocket, as etcd has it: a `GET` of any call's path is upgraded, the client's
//! messages are the request's body, and each reply is one text message.
//!
//! tungstenite does the handshake and the frames' headers. Its own socket would hold each frame
//! whole, in both directions, and keep the largest buffer. Here payloads pass through in pieces, so
//! requests and replies count against the memory budget exactly as over plain HTTP.

use std::{
    io::{self, Cursor},
    rc::Rc,
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use futures_util::{StreamExt, stream};
use http::{
    HeaderMap, HeaderValue, Request, Response, StatusCode,
    header::{AUTHORIZATION, CONTENT_LENGTH, RETRY_AFTER, SEC_WEBSOCKET_PROTOCOL},
};
use http_body_util::BodyExt;
use tidewater_wire::{Method, MethodKind};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    sync::{Mutex, mpsc},
    time::sleep,
};
use tungstenite::{
    handshake::server::create_response_with_body,
    protocol::frame::{
        FrameHeader,
        coding::{CloseCode, Control, Data, OpCode},
    },
};

use super::{TEXT, gateway, page};
use crate::front::connection::{
    Connection,
    request_body::{RequestBody, SHORT_REQUEST, Transport},
    socket::Socket,
};

/// All that an idle socket keeps for its next frame.
const IDLE_BYTES: usize = 256;
/// RFC 6455, section 5.5.
const MAX_CONTROL_BYTES: u64 = 125;
/// How long a client has to answer our Close. Hanging up on unread bytes could cost it the last reply.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// The call that an upgraded connection carries. It rides on the handshake's response.
#[derive(Clone)]
pub(super) struct Upgrade {
    method: Method,
    headers: HeaderMap,
}

pub(super) fn handshake(method: Method, request: &Request<RequestBody>) -> Response<String> {
    let mut response = match create_response_with_body(request, String::new) {
        Ok(response) => response,
        Err(error) => return page(StatusCode::BAD_REQUEST, TEXT, format!("{error}\n")),
    };
    let mut headers = request.headers().clone();
    headers.remove(CONTENT_LENGTH);
    // A browser can set no header but this one.
    let offered = headers.get(SEC_WEBSOCKET_PROTOCOL);
    let token = offered.and_then(|offered| offered.as_bytes().strip_prefix(b"Bearer,"));
    if let Some(Ok(token)) = token.map(|token| HeaderValue::from_bytes(token.trim_ascii())) {
        headers.insert(AUTHORIZATION, token);
        let chosen = HeaderValue::from_static("Bearer");
        (response.headers_mut()).insert(SEC_WEBSOCKET_PROTOCOL, chosen);
    }
    (response.extensions_mut()).insert(Upgrade { method, headers });
    response
}

/// Ends with the call, or when the client leaves. `unread` came after the handshake.
pub(super) async fn serve(
    connection: &Rc<Connection>,
    upgrade: Upgrade,
    socket: Socket,
    unread: Bytes,
) {
    let (io, writer) = tokio::io::split(socket);
    let writer = Writer(Mutex::new(Some(writer)));
    let input = BytesMut::from(&unread[..]);
    drop(unread);
    let (payloads, mut body) = mpsc::channel(1);
    let body = stream::poll_fn(move |cx| body.poll_recv(cx)).map(Ok);
    let body = RequestBody::new(&connection.uploads, Transport::Http1(body.boxed_local()));
    let reading = async {
        let code = Reader { io, input }.run(payloads, &writer).await?;
        writer.close(code).await
    };
    let answering = async {
        answer(connection, upgrade, body, &writer).await?;
        writer.close(CloseCode::Normal).await?;
        sleep(CLOSE_TIMEOUT).await;
        io::Result::Ok(())
    };
    tokio::select! {
        _ = reading => {}
        _ = answering => {}
    }
}

async fn answer(
    connection: &Rc<Connection>,
    Upgrade { method, headers }: Upgrade,
    body: RequestBody,
    writer: &Writer,
) -> io::Result<()> {
    let mut request = Request::new(body);
    *request.headers_mut() = headers;
    let response = Box::pin(gateway::respond(connection, method, request)).await;
    let (opening, mut replies) = (opening(response.headers()), response.into_body());
    let is_unary = method.kind() == MethodKind::Unary;
    let mut opcode = OpCode::Data(Data::Text);
    while let Some(frame) = replies.frame().await {
        let mut text = frame?.into_data().unwrap_or_default();
        if let Some(opening) = &opening
            && opcode == OpCode::Data(Data::Text)
            && text.has_remaining()
        {
            text.advance(1);
            writer.send(opcode, false, opening.as_bytes()).await?;
            opcode = OpCode::Data(Data::Continue);
        }
        if is_unary {
            // One reply comes in parts, and only the body's end tells which was the last.
            writer.send(opcode, false, text).await?;
            opcode = OpCode::Data(Data::Continue);
        } else {
            let without_newline = text.remaining().saturating_sub(1);
            (writer.send(opcode, true, text.take(without_newline))).await?;
            opcode = OpCode::Data(Data::Text);
        }
    }
    match is_unary {
        true => writer.send(opcode, true, Bytes::new()).await,
        false => Ok(()),
    }
}

/// What takes the place of each message's `{`, if the reply has hints. A WebSocket has no headers
/// to give them in. All are numbers.
fn opening(headers: &HeaderMap) -> Option<String> {
    let hints = headers.iter().filter_map(|(name, value)| {
        let is_hint = name == RETRY_AFTER || name.as_str().starts_with("tidewater-");
        is_hint.then_some(format!("\"{name}\":\"{}\",", value.to_str().ok()?))
    });
    let fields: String = hints.collect();
    (!fields.is_empty()).then(|| format!("{{{fields}"))
}

/// Empty once a Close has been sent, which nothing may follow.
struct Writer(Mutex<Option<WriteHalf<Socket>>>);

impl Writer {
    async fn send(&self, opcode: OpCode, is_final: bool, payload: impl Buf) -> io::Result<()> {
        let mut slot = self.0.lock().await;
        let Some(io) = &mut *slot else {
            return Ok(());
        };
        let header = FrameHeader {
            is_final,
            opcode,
            ..FrameHeader::default()
        };
        let mut head = Vec::new();
        (header.format(payload.remaining() as u64, &mut head)).map_err(io::Error::other)?;
        io.write_all_buf(&mut Buf::chain(&head[..], payload))
            .await?;
        io.flush().await?;
        slot.take_if(|_| opcode == OpCode::Control(Control::Close));
        Ok(())
    }

    async fn close(&self, code: CloseCode) -> io::Result<()> {
        let code = u16::from(code).to_be_bytes();
        (self.send(OpCode::Control(Control::Close), true, &code[..])).await
    }
}

struct Reader {
    io: ReadHalf<Socket>,
    input: BytesMut,
}

impl Reader {
    /// Passes payloads on as fast as the call takes them. Returns the code to close with.
    async fn run(
        mut self,
        payloads: mpsc::Sender<Bytes>,
        writer: &Writer,
    ) -> io::Result<CloseCode> {
        let mut is_in_message = false;
        loop {
            let mut cursor = Cursor::new(&self.input);
            let (header, len) = match FrameHeader::parse(&mut cursor) {
                Ok(Some(parsed)) => parsed,
                Ok(None) => {
                    self.fill(IDLE_BYTES).await?;
                    continue;
                }
                Err(_) => return Ok(CloseCode::Protocol),
            };
            self.input.advance(cursor.position() as usize);
            let is_extended = header.rsv1 || header.rsv2 || header.rsv3;
            let Some(mut mask) = header.mask.filter(|_| !is_extended) else {
                return Ok(CloseCode::Protocol);
            };
            match header.opcode {
                OpCode::Data(kind) if (kind == Data::Continue) == is_in_message => {
                    is_in_message = !header.is_final;
                    let mut left = len;
                    while left > 0 {
                        let piece = self.piece(left, &mut mask).await?;
                        left -= piece.len() as u64;
                        // A call that has ended takes no more, but its client's Close is still to come.
                        _ = payloads.send(piece).await;
                    }
                }
                OpCode::Control(kind) if header.is_final && len <= MAX_CONTROL_BYTES => {
                    while self.input.len() < len as usize {
                        self.fill(IDLE_BYTES).await?;
                    }
                    let payload = self.unmask(len as usize, &mut mask);
                    match kind {
                        Control::Close => return Ok(CloseCode::Normal),
                        Control::Ping => {
                            (writer.send(OpCode::Control(Control::Pong), true, payload)).await?;
                        }
                        _ => {}
                    }
                }
                _ => return Ok(CloseCode::Protocol),
            }
        }
    }

    /// From one to `most` bytes of a payload.
    async fn piece(&mut self, most: u64, mask: &mut [u8; 4]) -> io::Result<Bytes> {
        let most = most.min(SHORT_REQUEST as u64) as usize;
        if self.input.is_empty() {
            self.fill(most).await?;
        }
        Ok(self.unmask(most.min(self.input.len()), mask))
    }

    /// Leaves `mask` turned to where the payload goes on.
    fn unmask(&mut self, len: usize, mask: &mut [u8; 4]) -> Bytes {
        let mut piece = self.input.split_to(len);
        for (byte, key) in piece.iter_mut().zip(mask.iter().cycle()) {
            *byte ^= key;
        }
        mask.rotate_left(len % 4);
        piece.freeze()
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        // A new buffer, so that an idle socket does not keep a long one.
        let rest = std::mem::replace(&mut self.input, BytesMut::with_capacity(bytes));
        self.input.extend_from_slice(&rest);
        drop(rest);
        match self.io.read_buf(&mut self.input).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

"""A small S3 bucket in memory, on loopback, whose replies a case can change. Standard library only."""

import os
import threading
import time
import uuid
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, quote, unquote, urlsplit

os.environ.update(
    AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testtest", AWS_EC2_METADATA_DISABLED="true"
)


class Bucket:
    """before and after take the method, the key and the request. Each may return a status and a code to fail
    with."""

    def __init__(self, port):
        self.files, self.lock, self.page, self.extra = {}, threading.Lock(), 1000, {}
        self.before = self.after = lambda method, key, request: None
        self.url = f"s3://bucket/v?endpoint=http://127.0.0.1:{port}&region=eu-west-1"
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1

            def log_message(self, *_):
                pass

            def serve(self):
                address = urlsplit(self.path)
                key = unquote(address.path)[len("/bucket/") :]
                self.query = {k: v[0] for k, v in parse_qs(address.query, keep_blank_values=True).items()}
                length = int(self.headers.get("Content-Length", 0))
                body = self.rfile.read(length)
                if len(body) < length:  # the sender has gone, and S3 stores no part of a write
                    self.close_connection = True
                    return
                reply = bucket.before(self.command, key, self)
                if not reply:
                    with bucket.lock:
                        reply = bucket.act(self.command, key, self, body)
                    reply = bucket.after(self.command, key, self) or reply
                status, text, headers = (*reply, {})[:3]
                if status >= 400:
                    text = f"<Error><Code>{text}</Code><Message>{text}</Message></Error>".encode()
                self.send_response(status)
                for name, value in {**headers, "Content-Length": len(text)}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else text)

            do_GET = do_PUT = do_DELETE = do_HEAD = serve

        ThreadingHTTPServer.request_queue_size = 128
        ThreadingHTTPServer.handle_error = lambda *_: None
        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True
        ).start()

    def act(self, method, key, request, body):
        if not key:
            return 200, self.listing(request.query).encode()
        old = self.files.get(key)
        if method == "DELETE":
            self.files.pop(key, None)
            return 204, b""
        if method == "PUT":
            match = request.headers.get("If-Match")
            if match and not old:
                return 404, "NoSuchKey"
            if (match and match.strip('"') != old[1]) or (old and request.headers.get("If-None-Match")):
                return 412, "PreconditionFailed"
            self.files[key] = (body, uuid.uuid4().hex, time.time())  # as under KMS, the tag is no hash
            return 200, b"", {"ETag": f'"{self.files[key][1]}"', **self.extra}
        if not old:
            return 404, "NoSuchKey"
        return 200, old[0], {"ETag": f'"{old[1]}"', "Last-Modified": formatdate(old[2], usegmt=True)}

    def listing(self, query):
        if "location" in query:
            return "<LocationConstraint>eu-west-1</LocationConstraint>"
        if "versioning" in query:
            return "<VersioningConfiguration/>"
        token = query.get("continuation-token", "")
        after = token.lstrip("!")
        keys = sorted(k for k in self.files if k.startswith(query.get("prefix", "")) and k > after)
        shown = (
            [] if self.page < 1000 and not token.startswith("!") else keys[: self.page]
        )  # a page may be empty
        following = shown[-1] if shown else "!" + after
        rows = "".join(
            f"<Contents><Key>{quote(k)}</Key><Size>{len(self.files[k][0])}</Size>"
            f"<ETag>{self.files[k][1]}</ETag>"
            f"<LastModified>{time.strftime('%FT%TZ', time.gmtime(self.files[k][2]))}</LastModified>"
            "</Contents>"
            for k in shown
        )
        more = len(shown) < len(keys)
        return (
            f"<ListBucketResult><EncodingType>url</EncodingType>"
            f"<IsTruncated>{str(more).lower()}</IsTruncated>"
            f"{f'<NextContinuationToken>{following}</NextContinuationToken>' if more else ''}"
            f"{rows}</ListBucketResult>"
        )

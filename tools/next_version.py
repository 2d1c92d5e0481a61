#!/usr/bin/env python3
"""Edits a copy of the source into a made-up next release, for the promise check's scenarios that upgrade peers one by one.

  git worktree add ../next && tools/next_version.py ../next && (cd ../next && cargo build --release --bin shardcount)

That release has version 3. Once it is active, the pieces of every append travel in another message. Once it is final, they are
logged in another format. Both have a new field at their start, so this release could make no sense of either.
"""
import argparse
from pathlib import Path

# A file under crates/, a text that it has once, and what takes that text's place. `{}` stands for the text itself.
EDITS = [
    ("peer/src/upgrade/mod.rs", "    newest: Version(2),", "    newest: Version(3),"),

    # A message gets a new name. Its sender asks the gate, and its receiver serves both names.
    ("peer/src/append/deliver/receive.rs", "impl Request for Put {", """
        #[derive(Serialize, Deserialize)]
        pub(in crate::append) struct PutWithNote(pub String, pub Put);

        impl Request for PutWithNote {
            type Reply = <Put as Request>::Reply;
            const NAME: &'static str = "peer.put_pieces.3";
        }

        {}"""),
    ("peer/src/append/deliver/receive.rs", "        self.serve_post();", """{}
        let net = self.0.net.clone();
        self.0.net.serve(move |_, PutWithNote(_, put)| {
            let net = net.clone();
            async move { net.call(net.me(), put).await.unwrap_or_default() }
        });"""),
    ("peer/src/append/deliver/send.rs", "net.call(member, Put(all)).await", """
        match net.gate().active >= format::Version(3) {
            true => net.call(member, super::receive::PutWithNote("sent by version 3".into(), Put(all))).await,
            false => {},
        }"""),

    # A stored format gets a new number. It is written once the floor allows, and both are read for good.
    ("peer/src/lib.rs", "        net.run_as(program, floor);", """{}
        let gated = net.clone();
        _ = store::FLOOR.set(Box::new(move || gated.gate().floor));"""),
    ("store/src/lib.rs", "const PIECE: Kind<Staged> = Kind {", """
        pub static FLOOR: std::sync::OnceLock<Box<dyn Fn() -> format::Version + Send + Sync>> = std::sync::OnceLock::new();
        const PIECE_WITH_NOTE: Kind<(String, Staged)> = Kind::first("piece", 4);
        const PIECE: Kind<Staged> = Kind {
            upgrade: |version, payload| match version {
                4 => Ok(PIECE_WITH_NOTE.decode(version, payload)?.1),
                _ => PLAIN_PIECE.decode(version, payload),
            },
            ..PLAIN_PIECE
        };
        const PLAIN_PIECE: Kind<Staged> = Kind {"""),
    ("store/src/staging.rs", "envelope::wrap_parts(PIECE, &staged, &piece)", """
        match crate::FLOOR.get().is_some_and(|floor| floor() >= format::Version(3)) {
            true => envelope::wrap_parts(crate::PIECE_WITH_NOTE, &("written by version 3", &staged), &piece),
            false => {},
        }"""),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("source", type=Path, help="the root of the copy")
    parser.add_argument("--check", action="store_true", help="only see that every edit still has its place")
    args = parser.parse_args()
    sources: dict[Path, str] = {}
    for name, old, new in EDITS:
        path = args.source / "crates" / name
        text = sources.get(path) or path.read_text()
        if text.count(old) != 1:
            raise SystemExit(f"crates/{name} no longer has `{old.strip()}` just once: mend EDITS in tools/next_version.py")
        sources[path] = text.replace(old, new.replace("{}", old))
    if not args.check:
        for path, text in sources.items():
            path.write_text(text)


if __name__ == "__main__":
    main()

openapi: 3.1.0
info:
  title: Stagecast relay API
  version: "1"
  description: |
    Rooms, floors, listeners and the cluster. Any member of the registry serves every call. api.md, beside this file,
    explains retries, names, limits, events and webhooks.
servers:
  - url: https://{member}
    variables:
      member: { default: "127.0.0.1:7402", description: "A registry node's address, two above its first port." }
security:
  - admin: []

paths:
  /v1/rooms:
    post:
      operationId: CreateRoom
      summary: Open a room
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [room]
              properties:
                room: { type: string }
                cells: { type: array, items: { type: string }, default: [], description: "Where listeners may sit. Empty means any cell." }
                handoff: { type: string, enum: [barrier, fast], default: barrier }
                region: { type: string, default: "", description: Where its speakers are. Brokers there are preferred. }
                tier: { type: string, enum: [standard, main], default: standard, description: A main room is protected from the load of standard rooms. }
                record: { type: boolean, default: false, description: Records the room from its start. }
                empty_timeout_s: { type: integer, minimum: 0, maximum: 2592000, default: 0, description: "Ends the room when it has had no listener, no speaker and no event for this long. 0 means never." }
                max_listeners: { type: integer, minimum: 0, maximum: 100000000, default: 0, description: "The most listeners in all cells together. 0 means no limit." }
                reactions: { type: array, maxItems: 16, items: { type: string }, default: [], description: "The names under which listeners can react, of up to 32 bytes each. Empty means clap, heart, laugh, like and wow." }
      responses:
        "201": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: ListRooms
      summary: List the rooms by name
      parameters:
        - $ref: "#/components/parameters/After"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  rooms: { type: array, items: { $ref: "#/components/schemas/Room" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: GetRoom
      summary: Read a room and its floor
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: EndRoom
      summary: End a room, and disconnect everybody in it
      parameters:
        - $ref: "#/components/parameters/RequestId"
        - name: expected_id
          in: query
          schema: { type: integer, default: -1, description: A later room of the same name is spared with `not_found`. -1 means any. }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/cells:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    put:
      operationId: AssignCells
      summary: Set the cells where a room's listeners may sit
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [cells]
              properties:
                cells: { type: array, items: { type: string }, description: Empty means any cell. }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/floor:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    put:
      operationId: GrantFloor
      summary: Give the floor to a speaker
      description: Answers once the last speaker can no longer be heard. A speaker who has the floor keeps the grant.
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [speaker]
              properties:
                speaker: { type: string, description: The `sub` of the speaker's token. }
                cue_ms: { type: integer, minimum: 0, maximum: 5000, default: 0, description: "Tell both speakers and answer now, and change the floor this much later." }
                expected_grant: { $ref: "#/components/schemas/ExpectedGrant" }
                expected_revision: { $ref: "#/components/schemas/ExpectedRevision" }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: RevokeFloor
      summary: Take the floor away
      description: Answers once the speaker can no longer be heard.
      parameters:
        - $ref: "#/components/parameters/RequestId"
        - { name: expected_grant, in: query, schema: { $ref: "#/components/schemas/ExpectedGrant" } }
        - { name: expected_revision, in: query, schema: { $ref: "#/components/schemas/ExpectedRevision" } }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/stage:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    put:
      operationId: SetStage
      summary: Give the floor to up to twelve voices
      description: >-
        The list replaces the present one. If that takes the floor from a speaker or a voice, the call answers once they can no longer be heard.
        To end the stage, revoke the floor or grant it to a speaker.
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [voices]
              properties:
                voices: { type: array, minItems: 1, maxItems: 12, items: { $ref: "#/components/schemas/StageVoice" } }
                expected_grant: { $ref: "#/components/schemas/ExpectedGrant" }
                expected_revision: { $ref: "#/components/schemas/ExpectedRevision" }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/messages:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    post:
      operationId: SendMessage
      summary: Send a message to a room's listeners
      description: It needs level 2. Past the room's or the cluster's rate, the answer is 429 `rate_limited`, and this try has sent nothing.
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [topic]
              properties:
                topic: { type: string, description: "1 to 64 bytes of UTF-8. It cannot start with `stagecast.`" }
                text: { type: string, default: "", description: "The data, up to 1,024 bytes as UTF-8." }
                binary: { type: string, contentEncoding: base64, default: "", description: "The data, up to 1,024 bytes, in place of `text`." }
                capture_at_ms: { type: integer, default: 0, description: "The Unix time of the sound that it goes with, from 60 s ago to 5 s ahead. 0 means none." }
                retain: { type: boolean, default: false, description: "Those who join later get it too. With no data, it clears the topic." }
      responses:
        "201":
          description: Committed, and on its way.
          content:
            application/json:
              schema:
                type: object
                properties:
                  number: { type: integer, description: "Its place among the backend's messages to this room, from 1. A restore of the registry starts the numbers again." }
                  sent_at_ms: { type: integer, description: Unix time on the relay's clock. }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/retained:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: ListRetained
      summary: List the values that a room retains from its backend, oldest first
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                properties:
                  messages:
                    type: array
                    items:
                      type: object
                      properties:
                        topic: { type: string }
                        text: { type: string, description: "The data, if it is UTF-8." }
                        binary: { type: string, contentEncoding: base64, description: "The data, if it is not." }
                        number: { type: integer }
                        sent_at_ms: { type: integer }
                        capture_at_ms: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/speakers:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: ListSpeakers
      summary: List a room's connected speakers by name, with or without the floor
      parameters:
        - $ref: "#/components/parameters/After"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  speakers:
                    type: array
                    items:
                      type: object
                      properties:
                        participant: { type: string }
                        has_floor: { type: boolean, description: "Alone, or as a voice of the stage." }
                        air: { $ref: "#/components/schemas/Air" }
                        sources:
                          type: array
                          description: "The speaker's applications and encoders, or for `@stage` its mixers. Each RTP twin is listed."
                          items:
                            type: object
                            properties:
                              node: { type: string, description: Where it comes in or runs. Empty for an application that uses the SDK. }
                              state: { type: string, enum: [live, waiting] }
                        connected_at_ms: { type: integer, description: Unix time. }
                  next: { $ref: "#/components/schemas/Next" }
                  air: { $ref: "#/components/schemas/Air" }
                  unprotected: { $ref: "#/components/schemas/Unprotected" }
                  current: { type: boolean, description: "False while neither of the room's brokers is heard. The list is then the last that was known." }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/counts:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: GetCounts
      summary: Count a room's listeners
      responses:
        "200":
          description: The total, and each cell's part.
          content:
            application/json:
              schema:
                type: object
                properties:
                  listeners: { type: integer }
                  cells:
                    type: array
                    items: { type: object, properties: { cell: { type: string }, listeners: { type: integer } } }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/quality:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: GetQuality
      summary: Sum up what a room's listeners have got
      description: A sample of the listeners' own reports from the last minute. Each member answers 20 of these a second.
      responses:
        "200":
          description: A listener hears poorly with a gap of over 500 ms, or with over 5% of its sound concealed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  reports: { type: integer }
                  answered_percent: { type: number, description: The share of those asked who answered. All else is of them alone. }
                  poor_percent: { type: number }
                  measures:
                    type: array
                    description: Percentiles, rounded up to a bucket's bound. A measure that no report had is left out.
                    items:
                      type: object
                      properties:
                        measure: { type: string, examples: [gap_ms, concealed_permille, delay_ms, join_ms] }
                        p50: { type: integer }
                        p90: { type: integer }
                        p99: { type: integer }
                  clients:
                    type: array
                    items:
                      type: object
                      properties:
                        platform: { type: string, enum: [other, jvm, android, ios, native, browser] }
                        transport: { type: string, enum: [other, udp, tunnel, webrtc, websocket] }
                        reports: { type: integer }
                        share_percent: { type: number }
                        poor_percent: { type: number }
                  cells:
                    type: array
                    items:
                      type: object
                      properties:
                        cell: { type: string }
                        reports: { type: integer }
                        share_percent: { type: number }
                        poor_percent: { type: number }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/listeners:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: ListListeners
      summary: List a room's listeners by name
      parameters:
        - $ref: "#/components/parameters/After"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  listeners:
                    type: array
                    description: Every seat of up to `limit` participants, with each one's newest last.
                    items: { $ref: "#/components/schemas/Listener" }
                  next: { $ref: "#/components/schemas/Next" }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/listeners/{participant}:
    parameters: [{ $ref: "#/components/parameters/Room" }, { $ref: "#/components/parameters/Participant" }]
    get:
      operationId: GetAssignment
      summary: Read a listener's cell assignment
      responses:
        "200":
          description: The newest assignment, with one that a live server claims taken first, and every seat.
          content:
            application/json:
              schema:
                type: object
                properties:
                  participant: { type: string }
                  cell: { type: string, description: Empty if no cell that answered has an assignment. }
                  generation: { $ref: "#/components/schemas/Generation" }
                  server: { type: string, description: Empty if no live voice server seats the listener. }
                  seats:
                    type: array
                    description: What a list shows of this participant, with the newest last.
                    items: { $ref: "#/components/schemas/Listener" }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/listeners/{participant}/diagnosis:
    parameters: [{ $ref: "#/components/parameters/Room" }, { $ref: "#/components/parameters/Participant" }]
    get:
      operationId: Diagnose
      summary: Find out why a listener cannot hear
      responses:
        "200":
          description: The steps of a frame's path, in order. One lane is enough.
          content:
            application/json:
              schema:
                type: object
                properties:
                  findings:
                    type: array
                    items:
                      type: object
                      properties:
                        step: { type: string, examples: [floor, lane A, lane B, mix, seat, server, link] }
                        ok: { type: boolean }
                        detail: { type: string, description: For people. }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/participants/{participant}:
    parameters: [{ $ref: "#/components/parameters/Room" }, { $ref: "#/components/parameters/Participant" }]
    delete:
      operationId: RemoveParticipant
      summary: Remove a listener or a speaker
      description: Their tokens for this room with an iat up to 60 s from now no longer admit them. A speaker loses the floor.
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/presence:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: ListPresence
      summary: Read who has come and gone
      parameters:
        - { name: cursor, in: query, description: From the last page. Empty means now., schema: { type: string, default: "" } }
      responses:
        "200":
          description: Up to 200 events from each cell, and one more for each seat that a departure among them would hide.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events:
                    type: array
                    items:
                      type: object
                      properties:
                        participant: { type: string }
                        generation: { $ref: "#/components/schemas/Generation" }
                        present: { type: boolean }
                        cell: { type: string }
                  cursor: { type: string }
                  missed: { $ref: "#/components/schemas/Missed" }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/reactions:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: GetReactions
      summary: Read the totals of a room's reactions
      responses:
        "200":
          description: Every reaction of the room.
          content: { application/json: { schema: { $ref: "#/components/schemas/RoomReactions" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/hands:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: ListHands
      summary: List the raised hands, in the order in which they were raised
      parameters:
        - { name: after, in: query, description: The last page's `next`., schema: { type: string, default: "" } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200, default: 100 } }
      responses:
        "200":
          description: One page, which may be short. `next` is empty on the last.
          content:
            application/json:
              schema:
                type: object
                properties:
                  hands:
                    type: array
                    items:
                      type: object
                      properties:
                        participant: { type: string }
                        raised_at_ms: { type: integer }
                        cell: { type: string }
                  next: { type: string }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: LowerHands
      summary: Lower every hand that has been raised by now
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/hands/{participant}:
    parameters: [{ $ref: "#/components/parameters/Room" }, { $ref: "#/components/parameters/Participant" }]
    delete:
      operationId: LowerHand
      summary: Lower one participant's hand, if it is up
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/hand-events:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    get:
      operationId: ListHandEvents
      summary: Read which hands have gone up and down
      parameters:
        - { name: cursor, in: query, description: From the last page. Empty means now., schema: { type: string, default: "" } }
      responses:
        "200":
          description: Up to 200 events from each cell, and one more for each hand that is still up in another.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events:
                    type: array
                    items:
                      type: object
                      properties:
                        participant: { type: string }
                        raised: { type: boolean }
                        raised_at_ms: { type: integer }
                        cell: { type: string }
                  cursor: { type: string }
                  missed: { $ref: "#/components/schemas/Missed" }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/rooms/{room}/recording:
    parameters: [{ $ref: "#/components/parameters/Room" }]
    put:
      operationId: StartRecording
      summary: Start to record a room
      description: It changes nothing if the room is being recorded. It is refused with `conflict` unless the cluster has recorders on two machines.
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                expected_revision: { $ref: "#/components/schemas/ExpectedRevision" }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: StopRecording
      summary: Stop a room's recording
      description: The event `recording_finished` follows once the file is in the store. The end of a room stops its recording too.
      parameters:
        - $ref: "#/components/parameters/RequestId"
        - { name: expected_revision, in: query, schema: { $ref: "#/components/schemas/ExpectedRevision" } }
      responses:
        "200": { $ref: "#/components/responses/Room" }
        default: { $ref: "#/components/responses/Error" }

  /v1/recordings:
    get:
      operationId: ListRecordings
      summary: List the unfinished recordings and the last 10,000 finished ones, newest first
      parameters:
        - { name: room, in: query, description: Empty means every room., schema: { type: string, default: "" } }
        - { name: before, in: query, description: The last page's `next`., schema: { type: integer, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  recordings: { type: array, items: { $ref: "#/components/schemas/Recording" } }
                  next: { type: integer, description: The `before` of the next page. 0 on the last. }
        default: { $ref: "#/components/responses/Error" }

  /v1/events:
    get:
      operationId: ListEvents
      summary: Read the events of rooms, floors and speakers
      parameters:
        - { name: room, in: query, description: Empty means every room., schema: { type: string, default: "" } }
        - { name: after, in: query, description: The last page's `next`., schema: { type: integer, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - { name: also, in: query, description: "`mixes`, `reactions`, or both with a comma between, adds those events.", schema: { type: string, default: "" } }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/EventPage" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/webhooks:
    get:
      operationId: ListWebhooks
      summary: List the webhooks
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                properties:
                  webhooks:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        url: { type: string }
                        secret: { type: string, description: Signs its posts. }
                        delivered: { type: integer, description: The last event that it is known to have taken. }
                        disabled: { type: boolean, description: Its receiver answered 410. Set it again to go on from there. }
        default: { $ref: "#/components/responses/Error" }

  /v1/webhooks/{name}:
    parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: PutWebhook
      summary: Add a webhook, or change its URL
      requestBody:
        content:
          application/json:
            schema: { type: object, required: [url], properties: { url: { type: string } } }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: RemoveWebhook
      summary: Remove a webhook
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/token-keys/{thumbprint}:
    parameters:
      - { name: thumbprint, in: path, required: true, schema: { type: string }, description: The key's SHA-256 thumbprint (RFC 7638). }
      - { $ref: "#/components/parameters/RequestId" }
    delete:
      operationId: RetireTokenKey
      summary: Have every node refuse a token key for good, whatever its key set says
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/overview:
    get:
      operationId: GetOverview
      summary: Find rooms, live ones first, with their listeners and speakers
      description: >-
        The room of that very name, then those with listeners, largest first, then those with a connected speaker, then
        the rest by name. The order changes between calls, so use ListRooms to visit every room.
      parameters:
        - { name: search, in: query, description: "A part of the name, in any case.", schema: { type: string, default: "" } }
        - { name: offset, in: query, schema: { type: integer, minimum: 0, maximum: 10000, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 50, default: 20 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  rooms: { type: array, items: { $ref: "#/components/schemas/RoomNow" } }
                  next: { type: integer, description: The `offset` of the next page. 0 on the last. }
                  dead_air:
                    type: array
                    description: Up to `limit` of the largest rooms with listeners whose holder is lost, silent or late, whatever the search.
                    items: { $ref: "#/components/schemas/RoomNow" }
                  unusual:
                    type: array
                    description: The same for those whose floor is changing hands, those that send over 48 kbit/s, those that are unprotected, and those with a lost voice.
                    items: { $ref: "#/components/schemas/RoomNow" }
                  complete: { $ref: "#/components/schemas/Complete" }
                  silent_cells: { $ref: "#/components/schemas/SilentCells" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster:
    get:
      operationId: GetCluster
      summary: Read the cells, broker slots and nodes, with their health
      responses:
        "200":
          description: The cluster as the answering member sees it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: FoundCluster
      summary: Begin a new cluster's catalog from the cluster file
      description: It leaves a catalog that exists alone. It is refused if the registry is empty and other nodes have had a catalog.
      parameters: [{ $ref: "#/components/parameters/RequestId" }]
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/level:
    parameters: [{ $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: RaiseLevel
      summary: Put a level in force in the whole cluster
      description: It is refused with `conflict`, and their names, while any node lacks the level or is not heard. Afterwards no build without the level can run.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Raise" } } }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cells/{cell}/level:
    parameters: [{ name: cell, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: RaiseCellLevel
      summary: Put a level in force for what stays inside one cell
      description: As for the cluster, but only that cell's nodes need the level.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Raise" } } }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cells/{name}:
    parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: PutCell
      summary: Add a cell, or set its weight
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                weight: { type: integer, minimum: 0, maximum: 1000000, default: 100, description: Its share of new listeners. }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: RemoveCell
      summary: Remove a cell and its nodes
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cells/{name}/drain:
    parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: DrainCell
      summary: Move a cell's listeners to other cells
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [within_ms]
              properties:
                within_ms: { $ref: "#/components/schemas/DrainWithin" }
                force: { $ref: "#/components/schemas/DrainForce" }
                expected_revision: { $ref: "#/components/schemas/ExpectedRevision" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: UndrainCell
      summary: Let a cell take listeners again
      parameters:
        - { name: expected_revision, in: query, schema: { $ref: "#/components/schemas/ExpectedRevision" } }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes/{name}:
    parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: PutNode
      summary: Add a node, and its cell if that is new, or change where it is
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [roles, machine, address]
              properties:
                roles: { $ref: "#/components/schemas/Roles" }
                cell: { type: string, default: "" }
                lane: { type: string, enum: [a, b], default: a }
                spare: { type: boolean, default: false, description: Whether a broker starts without a slot. }
                region: { type: string, default: "" }
                machine: { type: string, description: Names what it would fail together with. }
                address: { type: string, description: Its advertised IP address and first port., examples: ["10.0.0.7:7000"] }
                other_addresses: { type: array, items: { type: string }, default: [], description: "The same port in the other IP family, for clients." }
                private_address: { type: string, default: "", description: The IP address at which other nodes reach the same ports. }
                seats: { type: integer, default: 0 }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: RemoveNode
      summary: Remove a node
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/enrolments:
    post:
      operationId: Enrol
      summary: Give a voice server its identity, or renew it
      description: |
        `stagecast node --join` makes this call as it starts, and then every 5 s; fleet.md explains it. The bearer is a join token,
        which is checked only if the catalog does not list the server yet. An admin's token does not open it.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [secret, phase, cell, address, other_addresses, machine, seats, edge_url, private_address, levels]
              properties:
                secret: { type: string, description: "32 random bytes in base64. The server's name is their digest." }
                phase: { type: string, enum: [starting, serving, leaving, gone], description: Only a server that is serving is offered to listeners. }
                cell: { type: string }
                address: { type: string, description: Its advertised IP address and first port. }
                other_addresses: { type: array, items: { type: string }, description: The same port in the other IP family. }
                machine: { type: string, description: "Empty for that of any node at the same IP address, or else the address." }
                seats: { type: integer }
                edge_url: { type: string, description: "Where browsers reach it, or empty if they cannot." }
                private_address: { type: string, description: "The IP address at which other nodes reach it, or empty." }
                levels: { $ref: "#/components/schemas/Levels" }
      responses:
        "200":
          description: What a host of the cluster file has in its files.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: { type: string }
                  region: { type: string }
                  machine: { type: string }
                  starting: { type: boolean, description: Whether the registry has yet to hear that it is serving. }
                  identity: { type: string, description: "The server's secret keys." }
                  cluster_toml: { $ref: "#/components/schemas/DatedFile" }
                  jwks: { $ref: "#/components/schemas/DatedFile" }
                  authority: { $ref: "#/components/schemas/DatedFile" }
                  levels: { $ref: "#/components/schemas/Levels" }
        default: { $ref: "#/components/responses/Error" }

  /v1/enrolments/authority/{nonce}:
    parameters: [{ name: nonce, in: path, required: true, schema: { type: string } }]
    get:
      operationId: ProveAuthority
      summary: Tell a joined server of a new certificate authority
      security: []
      responses:
        "200":
          description: The member's `ca.pem`, which is no secret.
          content:
            application/json:
              schema:
                type: object
                properties:
                  pem: { type: string }
                  proof: { type: string, description: "The member's certificate, and its signature of the nonce and the file." }
        default: { $ref: "#/components/responses/Error" }

  /v1/enrolments/token-keys:
    get:
      operationId: GetTokenKeys
      summary: Tell a command whose own `jwks.json` is unusable which one is in use
      security: []
      responses:
        "200":
          description: The public keys that this member checks tokens against.
          content: { application/json: { schema: { $ref: "#/components/schemas/DatedFile" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes/{name}/fence:
    parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: FenceBroker
      summary: Have a restore or a recovery stop waiting for a broker
      description: It is your word that the broker is stopped, and never starts again on its old disk.
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes/{name}/drain:
    parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/RequestId" }]
    put:
      operationId: DrainNode
      summary: Move a voice server's listeners, or a broker's slots, elsewhere
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [within_ms]
              properties:
                within_ms: { $ref: "#/components/schemas/DrainWithin" }
                force: { $ref: "#/components/schemas/DrainForce" }
                expected_revision: { $ref: "#/components/schemas/ExpectedRevision" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: UndrainNode
      summary: Let a node take work again
      parameters:
        - { name: expected_revision, in: query, schema: { $ref: "#/components/schemas/ExpectedRevision" } }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }

webhooks:
  events:
    post:
      summary: Events, signed as Standard Webhooks specifies
      security: []
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/EventPage" } } }
      responses:
        "2XX": { description: Taken. After anything else but 410 the events are sent again. }

components:
  securitySchemes:
    admin: { type: http, scheme: bearer, bearerFormat: JWT, description: A token with the role `admin`. }

  parameters:
    Room: { name: room, in: path, required: true, schema: { type: string } }
    Participant: { name: participant, in: path, required: true, schema: { type: string } }
    Name: { name: name, in: path, required: true, schema: { type: string } }
    After: { name: after, in: query, description: The last page's `next`., schema: { type: string, default: "" } }
    RequestId:
      name: Idempotency-Key
      in: header
      description: A write that is sent again under the same key applies once, and gets the first answer again, or 422 once that is forgotten. Every key is remembered for at least 15 minutes.
      schema: { type: string, maxLength: 128 }

  responses:
    Room:
      description: The room, as a write left it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Room" } } }
    Change:
      description: Committed.
      content:
        application/json:
          schema: { type: object, properties: { version: { type: integer, description: The catalog's version. } } }
    Error:
      description: Nothing changed, unless it is retryable, when the outcome is open. With `answer_forgotten`, an earlier try under this key may have been applied.
      content:
        application/json:
          schema:
            type: object
            properties:
              error:
                type: string
                enum: [invalid, unauthenticated, forbidden, not_found, already_exists, grant_changed, request_id_reused,
                  conflict, limit_reached, overloaded, unavailable, barrier_pending, answer_forgotten, revision_changed, rate_limited]
              message: { type: string }
              retryable: { type: boolean }

  schemas:
    Next: { type: string, description: The `after` of the next page. Empty on the last. }
    Missed: { type: boolean, description: "Some events are no longer kept, or the place is not from this cluster, or it is of an earlier room of this name or from before a restore, or a cell was removed or is back after it did not answer. Read the present state afresh." }
    Generation: { type: integer, description: "Rises with each join of a device, and is higher for a newer device." }
    Listener:
      type: object
      properties:
        participant: { type: string }
        cell: { type: string }
        generation: { $ref: "#/components/schemas/Generation" }
        server: { type: string }
    Complete: { type: boolean, description: "False if `silent_cells` names a cell. Listeners may then be missing, and a seat that is shown may be one that its listener has left. Do not act on such an answer: ask again." }
    SilentCells: { type: array, items: { type: string }, description: "Cells that did not answer and are left out, or whose part may be out of date." }
    ExpectedGrant: { type: integer, default: -1, description: Applies only if this is the room's grant. -1 means any. }
    ExpectedRevision: { type: integer, default: -1, description: "Applies only if this is the room's `stage_revision`, for a recording call its `recording_revision`, or for a drain the cluster's `drain_revision`. -1 means any." }
    Health: { type: string, enum: [up, down, unknown], description: "A voice server that runs but is cut from its directory is unknown, and so is its cell." }
    Lane: { type: string, enum: [a, b] }
    DatedFile:
      type: object
      properties:
        text: { type: string }
        changed_ms: { type: integer, description: "The file's date on the member's host, as a Unix time." }
    DrainWithin: { type: integer, minimum: 0, maximum: 86400000 }
    DrainForce: { type: boolean, default: false, description: "Drain even if listeners have nowhere to go, or a speaker is on air through its edge. Without this that is a `conflict`." }
    DrainBy: { type: integer, description: "The drain's deadline as Unix time in milliseconds, or 0." }
    Roles: { type: array, items: { type: string, enum: [voice, bridge, broker, registry, directory, recorder] } }

    Room:
      type: object
      properties:
        name: { type: string }
        id: { type: integer, description: Tells it from earlier rooms of the same name. }
        cells: { type: array, items: { type: string } }
        handoff: { type: string, enum: [barrier, fast] }
        tier: { type: string, enum: [standard, main] }
        floor:
          type: object
          properties:
            grant: { type: integer, description: Rises whenever the floor changes hands. }
            speaker: { type: string, description: Empty if the floor is free. }
            pending: { type: boolean, description: "The barrier has yet to pass. After a grant, the last holder may still be heard." }
        cue_at_ms: { type: integer, description: "The Unix time at which a cued hand-off changes the floor, or 0." }
        recording: { type: integer, description: "The id of the recording that is running, or 0." }
        empty_timeout_s: { type: integer }
        max_listeners: { type: integer }
        slots: { type: array, items: { type: integer }, description: Its broker slots in lanes A and B. }
        stage: { type: array, items: { $ref: "#/components/schemas/StageVoice" }, description: "The voices, while the floor's speaker is `@stage`." }
        stage_revision: { type: integer, description: "Rises with each grant, and with each call about the floor or the stage, even if that changes nothing." }
        recording_revision: { type: integer, description: "Rises with each call that starts or stops its recording, even if that changes nothing." }

    RoomReactions:
      type: object
      properties:
        totals: { type: object, additionalProperties: { type: integer }, description: The running total of each name. }

    StageVoice:
      type: object
      required: [participant]
      additionalProperties: false
      properties:
        participant: { type: string, description: The `sub` of the speaker's token. }
        gain_db: { type: integer, minimum: -60, maximum: 20, default: 0 }
        muted: { type: boolean, default: false }

    Air:
      description: >-
        The floor's holder is heard; sends audio that comes late; is connected and has sent nothing but silence for 10 s; is not connected. Or the floor is free
        or pending; or neither of the room's brokers is heard.
      type: string
      enum: [on_air, late, silent, lost, none, unknown]

    Unprotected:
      description: "All of the holder's audio comes in through one machine, whose loss would silence the room."
      type: boolean

    RoomNow:
      type: object
      properties:
        room: { $ref: "#/components/schemas/Room" }
        holder:
          type: object
          description: Whom listeners hear, and so whom `air` is about. During a cue, the room's `floor` and `stage` already name the successor.
          properties:
            speaker: { type: string }
            stage: { type: array, items: { $ref: "#/components/schemas/StageVoice" } }
        air: { $ref: "#/components/schemas/Air" }
        unprotected: { $ref: "#/components/schemas/Unprotected" }
        bitrate_kbit: { type: integer, description: "kbit/s of its audio in the last few seconds, without headers. Each listener is sent that much." }
        listeners: { type: integer }
        speakers: { type: array, items: { type: string }, description: The first ten of those who are connected. }
        lost_voices: { type: array, items: { type: string }, description: The voices of its stage that are neither muted nor connected. }

    Recording:
      description: An event has it only if its type is `recording_finished`.
      type: object
      properties:
        id: { type: integer }
        room: { type: string }
        room_id: { type: integer }
        state:
          type: string
          enum: [recording, finishing, provisional, finished]
          description: A `provisional` file is not whole, and is made again when an awaited recorder is back.
        started_at_ms: { type: integer }
        stopped_at_ms: { type: integer, description: 0 while it runs. }
        file:
          description: Its fields are empty, 0 and false until there is a file.
          type: object
          properties:
            audio: { type: string, description: "The Ogg Opus file, as a path or an s3:// URL." }
            index: { type: string, description: The JSON file that says who spoke when. }
            messages: { type: string, description: "The file of the room's messages, with a line of JSON for each. Empty if there were none." }
            duration_ms: { type: integer }
            bytes: { type: integer }
            whole: { type: boolean, description: Whether the next two are 0. }
            missing_frames: { type: integer, description: How many frames the speakers' sequence numbers show that it lacks. }
            unwatched_ms: { type: integer, description: "For how long a broker may have aired frames that nobody has reported." }
        recorders: { type: array, items: { type: string } }
        awaited: { type: array, items: { type: string }, description: The recorders whose copies a provisional file lacks. }
        trouble: { type: string, description: "What is wrong with its recorders at this moment, or empty." }

    EventPage:
      type: object
      properties:
        events:
          type: array
          items:
            type: object
            properties:
              id: { type: integer, description: "Rises from each event to the next, with gaps." }
              type:
                type: string
                enum: [room_created, room_ended, cells_assigned, floor_granted, floor_revoked, participant_removed,
                  speaker_connected, speaker_lost, stage_changed, backup_took_over, recording_finished, mix_limit_reached, mix_failed, reactions_counted]
              at_ms: { type: integer, description: Unix time on one member's clock. Order by `id`. }
              room: { type: string }
              room_id: { type: integer }
              participant: { type: string }
              grant: { type: integer }
              reactions: { $ref: "#/components/schemas/RoomReactions" }
              recording: { $ref: "#/components/schemas/Recording" }
              totals:
                description: Only in `room_ended`.
                type: object
                properties:
                  peak_listeners: { type: integer }
                  listener_seconds: { type: integer }
                  bytes: { type: integer, description: "The audio that listeners got, without headers, as estimated from the room's bitrate." }
                  complete: { type: boolean, description: "If false, part of the room's life was not seen, and the figures may be too low." }
                  timed_out: { type: boolean, description: Whether `empty_timeout_s` ended the room. }
        next: { type: integer }
        missed: { $ref: "#/components/schemas/Missed" }

    Canary:
      description: What a cell's canary listener finds. It is `none` on each server but the one that runs it.
      type: string
      enum: [none, idle, quiet, hearing, deaf]

    Levels:
      type: object
      description: Those at which the sender's build can run.
      properties: { lowest: { type: integer }, highest: { type: integer } }
    Raise:
      type: object
      required: [level]
      properties:
        level: { type: integer, minimum: 1, description: "The level in force changes nothing, and a lower one is refused." }
    Cluster:
      type: object
      properties:
        version: { type: integer }
        leader: { type: string }
        rooms: { type: integer }
        barriers: { type: integer, description: Fences that have yet to pass. }
        drain_revision: { type: integer, description: Changes with every drain and undrain of any cell or node. }
        upgrade:
          type: object
          properties:
            level: { type: integer, description: In force in the whole cluster. }
            target_level: { type: integer, description: "The highest that a working node has, or that is in force in a cell." }
            next:
              type: string
              enum: [none, replace, start, upgrade, raise]
              description: "What is safe to do next: nothing, `replace` builds that are too old or too new, `start` or remove nodes that are not heard, `upgrade` those that lack the target level, or `raise` the level."
            waiting_for: { type: array, items: { type: string }, description: The nodes that the step is about. }
            advice: { type: string, description: The same for people. }
        cells:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              health: { $ref: "#/components/schemas/Health" }
              canary: { $ref: "#/components/schemas/Canary" }
              level: { type: integer, description: "In force inside the cell. A host of the cell can go back to any build that has it." }
              weight: { type: integer }
              drain_by_ms: { $ref: "#/components/schemas/DrainBy" }
              listeners: { type: integer }
              seats: { type: integer, description: "Of its voice servers that are neither drained nor down, and so 0 in a drained cell." }
              voters: { type: array, items: { type: string }, description: The bridges that vote on brokers' leases. }
        slots:
          type: array
          items:
            type: object
            properties:
              id: { type: integer }
              lane: { $ref: "#/components/schemas/Lane" }
              broker: { type: string, description: Empty while it is vacant. }
              epoch: { type: integer }
              deposed: { type: string, description: "The last holder, while it may still be heard. After a restore, `?` if that is not known." }
              rooms: { type: integer }
              tier: { type: string, enum: [standard, main], description: A main slot carries only main rooms. }
        nodes:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              health: { $ref: "#/components/schemas/Health" }
              build: { type: string, description: "The version that it runs, or empty if it is not heard." }
              lowest_level: { type: integer, description: "Of that build, or 0." }
              highest_level: { type: integer }
              fit: { type: string, enum: [unknown, fits, too_old, too_new], description: "A node that is too old or too new does no work, and is not up." }
              roles: { $ref: "#/components/schemas/Roles" }
              cell: { type: string }
              lane: { $ref: "#/components/schemas/Lane" }
              spare: { type: boolean }
              region: { type: string }
              machine: { type: string }
              address: { type: string }
              seats: { type: integer }
              listeners: { type: integer }
              vitals:
                type: object
                description: Current only for a voice server that is up in a cell that is not down, and otherwise old or zero.
                properties:
                  fed: { type: boolean, description: Whether it is getting audio from a bridge. }
                  load_percent: { type: integer }
                  frame_age_ms: { type: integer, description: How old the last frame was when it got there. }
                  dropped: { type: integer, description: "Datagrams and frames since it started, but for the slower lane's copies." }
                  on_air: { type: integer, description: "Speakers who have the floor and come in through its WHIP, RTP or WebSocket edge." }
                  stray_peers: { type: integer, description: "Servers of its cell that tell it that they have listeners and reach no directory." }
                  reports: { type: integer, description: How many times since it started its listeners have reported what they heard. }
                  poor_reports: { type: integer, description: "Those reports with a gap over 500 ms, plus those with a loss over 5%." }
                  key_serial: { type: integer, description: How many changes of the cluster's keys it has taken. }
                  canary: { $ref: "#/components/schemas/Canary" }
              drain_by_ms: { $ref: "#/components/schemas/DrainBy" }
              unprotected_speakers: { type: integer, description: "Speakers who are on air through it, and have no source on another machine." }
              out_of_group: { type: boolean, description: "It runs a member of the registry or of a directory that has no leader, or has not caught up." }
              trouble: { type: string, description: "Empty unless it is a bridge that misses a slot's broker, a voice server that a lane does not reach, or a recorder that fails a running recording." }

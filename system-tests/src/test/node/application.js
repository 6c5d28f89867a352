// The twin of JavaApplication.java on kafkajs.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const PARTITIONS = [0, 1, 2, 3, 4, 5]
const PAUSE_MS = 20
const DEFAULT_RETRIES = 5
const SEND_LIMIT_MS = 60_000
const [name, bootstrap, together] = process.argv.slice(2)
const brokers = bootstrap.split('=')[1].split(',')
const kafka = new Kafka({ brokers, logLevel: logLevel.NOTHING })

/** @param {unknown[]} words */
function say (...words) {
  console.log([Date.now(), ...words].join(' ').replace(/\n/g, ' '))
}

/**
 * Give it one partition at a time: if one broker fails a send, the library sends the other brokers' parts again under new numbers.
 *
 * @param {Pick<import('kafkajs').Producer, 'send'>} sender
 * @param {string} topic
 * @param {number[]} partitions
 * @param {number} number
 */
function send (sender, topic, partitions, number) {
  return sender.send({ topic, messages: partitions.map(partition => ({ partition, value: String(number) })) })
}

async function produce () {
  // The library asks idempotent producers for this. Its default of five retries may not outlast one broker's death.
  const retry = { retries: Number.MAX_SAFE_INTEGER }
  /** @type {import('kafkajs').logCreator} */
  const logCreator = () => ({ namespace, log }) =>
    namespace === 'Producer' && log.retryCount >= DEFAULT_RETRIES && say('exhausted', log.message)
  const producer = new Kafka({ brokers, logLevel: logLevel.ERROR, logCreator })
    .producer({ idempotent: true, maxInFlightRequests: 1, retry })
  await producer.connect()
  for (let number = 0; ; number++) {
    for (const partitions of together ? [PARTITIONS] : PARTITIONS.map(partition => [partition])) {
      const limit = setTimeout(() => say('failed', 'produce', 'a send took too long'), SEND_LIMIT_MS)
      for (const at of await send(producer, `${name}-events`, partitions, number)) {
        say('sent', at.topicName, at.partition, at.baseOffset, number)
      }
      clearTimeout(limit)
    }
    await sleep(PAUSE_MS)
  }
}

/** @returns {Promise<[import('kafkajs').Producer, import('kafkajs').Transaction]>} */
async function beginOnNewProducer () {
  for (;;) {
    const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, transactionalId: name })
    try {
      await producer.connect()
      return [producer, await producer.transaction()]
    } catch (failure) {
      say('retrying', failure)
      await producer.disconnect()
      await sleep(PAUSE_MS)
    }
  }
}

/**
 * @param {import('kafkajs').Transaction} transaction
 * @param {number} number
 */
async function fill (transaction, number) {
  try {
    for (const partition of PARTITIONS) {
      await send(transaction, `${name}-transfers`, [partition], number)
    }
    await sleep(PAUSE_MS)
  } catch (failure) {
    await transaction.abort()
    return say('aborted', number, failure)
  }
  await transaction.commit()
  say('committed', number)
}

async function transact () {
  let [producer, transaction] = await beginOnNewProducer()
  for (let number = 0; ; number++) {
    try {
      await fill(transaction, number)
      transaction = await producer.transaction()
    } catch (failure) {
      // The library tries a commit or an abort only once, and can do neither afterwards.
      say('unknown', number, failure)
      await producer.disconnect();
      [producer, transaction] = await beginOnNewProducer()
    }
  }
}

async function consume () {
  const consumer = kafka.consumer({ groupId: name })
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || say('failed', 'consumer', payload.error))
  await consumer.connect()
  await consumer.subscribe({ topics: [`${name}-events`, `${name}-transfers`], fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ topic, partition, message }) => say('read', topic, partition, message.offset, message.value)
  })
}

for (const role of [produce, transact, consume]) {
  role().catch(failure => say('failed', role.name, failure))
}
process.stdin.on('end', () => process.exit(0)).resume()
